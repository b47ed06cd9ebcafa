"""From signed readings to delivered energy, drift, and the feeder checks that locate a false meter."""
