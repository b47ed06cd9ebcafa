"""The validator: joins consensus, market, storage and network; relays, syncs and serves reads."""
