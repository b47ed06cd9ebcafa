"""A rate limit whose clock and unit the caller chooses."""


class TokenBucket:
    def __init__(self, rate: float, capacity: float) -> None:
        self._rate = rate
        self._capacity = capacity
        self._level = capacity
        self._updated = float("-inf")

    def set_limits(self, rate: float, capacity: float) -> None:
        self._level += capacity - self._capacity
        self._rate, self._capacity = rate, capacity

    def get_level(self, now: float) -> float:
        if now > self._updated:
            level = self._level + (now - self._updated) * self._rate
            self._level = level if level < self._capacity else self._capacity
            self._updated = now
        return self._level

    def try_spend(self, amount: float, now: float) -> bool:
        if self.get_level(now) < amount:
            return False
        self._level -= amount
        return True

    def borrow(self, amount: float, now: float) -> float:
        """Spend `amount` in any case, and return the time until the level is no longer negative."""
        self._level = level = self.get_level(now) - amount
        return -level / self._rate if level < 0 else 0.0

    def charge(self, amount: float) -> None:
        """Spend an amount that was not known in advance; the level may become negative."""
        self._level -= amount
