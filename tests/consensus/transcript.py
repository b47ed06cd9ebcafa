"""Drives one Simplex with lines such as "notarize 3 a": a kind, a view and a block's one-letter name."""

from gridquorum.consensus.simplex import BlockId, Simplex
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import Certificate, Committee, Statement, Vote, VoteKind

TERM_LENGTH = 10
OWN_INDEX = 3
KEYS = [SigningKey(bytes([index]) * 32) for index in range(4)]
CERTIFICATE_NAMES = ("notarization", "finalization", "nullification")


def create_committee(public_keys):
    cards = tuple(ValidatorCard("validator", key, key, key, "localhost", 1) for key in public_keys)
    return Committee(b"d" * 32, 0, cards, TERM_LENGTH)


COMMITTEE = create_committee([key.public_key for key in KEYS])


def parse_block(text):
    view, name = text.split()
    return BlockId(int(view), name.encode() * 32)


GENESIS = parse_block("0 g")


def parse_statement(line):
    kind, view, *names = line.split()
    return Statement(VoteKind[kind.upper()], 0, int(view), names[0].encode() * 32 if names else ZERO_DIGEST)


def sign_vote(line, signer):
    return COMMITTEE.sign_vote(parse_statement(line), signer, KEYS[signer])


def sign_certificate(line, signers=(0, 1, 2)):
    signatures = tuple(sign_vote(line, signer).signature for signer in signers)
    return Certificate(parse_statement(line), signers, signatures)


def format_record(record):
    statement = record.statement
    name = statement.kind.name.lower() if isinstance(record, Vote) else CERTIFICATE_NAMES[statement.kind]
    block_name = "" if statement.block_digest == ZERO_DIGEST else f" {statement.block_digest[:1].decode()}"
    return f"{name} {statement.view}{block_name}"


class Transcript:
    """Validator 3 of 4. Validator 0 leads views 1 to 9. Each input returns the lines that it logged."""

    def __init__(self):
        self.log = []
        self.conflicts = []
        self.restart()

    def restart(self):
        self.simplex = Simplex(COMMITTEE, OWN_INDEX, KEYS[OWN_INDEX], GENESIS, self.log)
        self.simplex.set_voting_floor(0)

    def receive_votes(self, line, *signers):
        for signer in signers:
            self.simplex.add_vote(sign_vote(line, signer))
        return self.flush_output()

    def receive_certificate(self, line):
        self.simplex.add_certificate(sign_certificate(line))
        return self.flush_output()

    def receive_complaints(self, term, *validators, term_count=1):
        for validator in validators:
            self.simplex.set_complaint(
                validator, range(0) if term is None else range(term, term + term_count)
            )
        return self.flush_output()

    def notarize_block(self, block, parent):
        self.simplex.notarize(parse_block(block), parse_block(parent))
        return self.flush_output()

    def certify_block(self, block):
        self.simplex.certify(parse_block(block))
        return self.flush_output()

    def flush_output(self):
        output = self.simplex.take_output()
        records = [*output.certificates, *output.votes]
        self.log += records
        self.conflicts += output.conflicts
        for vote in output.votes:
            self.simplex.add_vote(vote)
        return [*map(format_record, records), *(self.flush_output() if output.votes else ())]
