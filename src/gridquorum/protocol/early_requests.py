"""When a site may answer a block that is notarized, but not yet finalized.

That saves a round one message delay. A notarized block can still be abandoned by a leader change, so:

1. An early block closes a round, and has the view after that of the block which opened that round. The
   opener is finalized, because honest validators vote only for such a block on their finalized tip.
2. It changes none of the solve's terms, which the site has from a finalized header.
3. A bid names the view of the block whose request it answers. The market rejects it, without blame and
   unread, unless that block has opened its round on this chain; see market/solve/round_views.py.
4. A site answers at most one early request of a round, and then the finalized one if that is another.
   It takes nothing else from an early header: no row, receipt, price or height.

Safety. A view has at most one notarized block, so a view names one request, and by rule 1 a round has at most
one early block. By rule 3 the market compares a bid only with its own request, and only with other answers to
requests of this chain, so an abandoned block makes no site equivocate or look non-convex. By rules 2 and 4 it
changes none of a site's inputs.

Privacy. f validators cannot notarize a block, so every answered request follows from a finalized state and
signed bids, and could as well have been finalized. An abandoned one costs a leader its term, and shows one
more answer, as one more round would.
"""

from msgspec import structs

from gridquorum.protocol.blocks import Header


def is_early_block(header: Header, parent: Header) -> bool:
    """Whether sites may answer the request in `header` once it is notarized."""
    if parent.context.height == 0 or (solve := parent.outcome.open_solve) is None:
        return False
    return solve.view == parent.context.view == header.context.view - 1 and continues_solve(header, parent)


def continues_solve(header: Header, finalized: Header) -> bool:
    """Whether `header` opens a later round of the solve in `finalized`, on the same terms."""
    solve, known = header.outcome.open_solve, finalized.outcome.open_solve
    if solve is None or known is None or solve.round <= known.round or solve.view != header.context.view:
        return False
    # Any field that is not named here is a term.
    expected = structs.replace(
        known,
        round=solve.round,
        view=solve.view,
        is_closing=solve.is_closing,
        max_imbalance_w=solve.max_imbalance_w,
        requests_root=solve.requests_root,
    )
    return (
        header.context.closes_round
        and solve == expected
        and header.outcome.schedule == finalized.outcome.schedule
    )
