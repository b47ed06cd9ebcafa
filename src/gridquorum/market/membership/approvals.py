"""Counts the signers who have proposed the same record."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import Approval, MeterService, Ruling
from gridquorum.protocol.encoding import PublicKey, hash_record
from gridquorum.protocol.payments import PaymentBatch, UtilityInvoice

Approvals = dict[PublicKey, Approval]


def add_approval(
    approvals: Approvals, signer: PublicKey, proposal: MeterService | Ruling | PaymentBatch | UtilityInvoice
) -> Approvals:
    approval = Approval(proposal.sequence, hash_record(b"proposal", replace(proposal, sequence=0)))
    return {**approvals, signer: approval}


def list_supporters(approvals: Mapping[PublicKey, Approval], signer: PublicKey) -> set[PublicKey]:
    """Return the signers whose latest proposal equals that of `signer`."""
    digest = approvals[signer].proposal_digest
    return {key for key, approval in approvals.items() if approval.proposal_digest == digest}


def is_quorum(topology: Topology, signers: Collection[PublicKey]) -> bool:
    return sum(key in signers for key in topology.validator_owner_keys) >= topology.quorum


def has_honest_witness(topology: Topology, signers: Collection[PublicKey]) -> bool:
    """That suffices for a fact outside the ledger, unlike for a decision."""
    return 3 * sum(key in signers for key in topology.validator_owner_keys) > len(
        topology.validator_owner_keys
    )
