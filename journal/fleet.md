# The fleet device and the OCPP server
