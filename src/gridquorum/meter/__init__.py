"""A meter's gateway: which register values it signs, and the service that submits them."""
