"""The district's members, what each has signed, and the proposals to change them."""
