"""An attacker that pushes the imbalance as far as the convexity check lets it."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from gridquorum.market.exchange.convexity import HISTORY_LENGTH, Answers, derive_answers, find_non_convex
from gridquorum.protocol.steps import compute_step_bits
from gridquorum.protocol.units import PRICE_SCALE, FloatArray
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary

RADIUS_FRACTIONS: Final = (1.0, 0.9, 0.7, 0.5, 0.25, 0.0)


class Adaptive(SiteAdversary):
    """The vectors that pass against its last answer form a ball. It takes the worst one that passes all."""

    def begin_solve(self, current: Round) -> list[Outgoing]:
        self._answers: list[Answers] = []
        self._last_prices = current.decode_inputs()[2]
        return []

    def replace_bid(self, current: Round) -> list[Outgoing]:
        reference_w, step_w, prices = current.decode_inputs()
        step_bits = compute_step_bits(step_w[None])
        candidates = list(self._list_candidates(current))
        self._last_prices = prices
        for candidate_w in candidates:
            power_w = np.rint(candidate_w).clip(*self.get_allowed_limits(current)).astype(np.int64)
            answer = derive_answers(power_w[None], reference_w[None].astype(np.int64), step_bits, prices)
            if not any(find_non_convex(answer, earlier)[0] for earlier in self._answers):
                self._answers = [*self._answers, answer][-HISTORY_LENGTH:]
                return self.sign_vector(current, power_w)
        return []

    def _list_candidates(self, current: Round) -> Iterator[FloatArray]:
        if self._answers:
            reference_w, step_w, prices = current.decode_inputs()
            last_w, last_gradient = self._answers[-1].power_w[0], self._answers[-1].gradient[0]
            half_diameter_w = (reference_w - step_w * ((prices + last_gradient) / PRICE_SCALE) - last_w) / 2
            # A price rises where the district draws too much.
            push_w = step_w * ((prices - self._last_prices) / PRICE_SCALE)
            radius, length = (
                np.linalg.norm(vector / np.sqrt(step_w.clip(1))) for vector in (half_diameter_w, push_w)
            )
            for fraction in RADIUS_FRACTIONS if length else ():
                yield last_w + half_diameter_w + push_w * (self.event.magnitude * fraction * radius / length)
            yield last_w.astype(np.float64)
        yield current.honest_w.astype(np.float64)
