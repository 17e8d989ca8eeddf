# The audited fleet. Fleet.java fills in each name that starts with an at sign.
@fleet
cache: 8MB
goal: 20ms # Low, so that there is always blame and the shares keep moving.
deadline: @deadline
pool: @pool
secret: ${@secret}
@tls
controllers: [@controllers]
relays: [@relays]
backends:
