"""The replicated state machine: admission, exchange, metering, demand response and settlement."""
