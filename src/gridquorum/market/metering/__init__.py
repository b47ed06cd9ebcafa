"""From signed readings to each interval's delivered energy."""
