import weakref

import numpy as np

from gridquorum.validator.effects import Outbox


def test_commits_of_one_step_retain_only_the_latest_state():
    outbox, references = Outbox(), []
    for _ in range(3):
        references.append(weakref.ref(state := np.zeros(1)))
        outbox.free_later(state)
    del state
    assert [reference() is not None for reference in references] == [False, False, True]
