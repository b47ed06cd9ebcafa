"""Claims to be far ahead, and then stalls or answers sync requests with altered data."""

from msgspec.structs import replace

from gridquorum.validator.messages import HistoryResponse, Status, SyncResponse
from tests.simulator.adversaries.base import Adversary


class LyingPeer(Adversary):
    def rewrite_message(self, peer, message):
        if isinstance(message, Status):
            return [replace(message, height=message.height + 10**6, view=message.view + 10**6)]
        if not isinstance(message, SyncResponse | HistoryResponse):
            return [message]
        if self.random.random() < 0.3:
            return []
        if isinstance(message, SyncResponse) and message.snapshot and self.random.random() < 0.5:
            snapshot = bytearray(message.snapshot)
            snapshot[self.random.randrange(len(snapshot))] ^= 1
            return [replace(message, snapshot=bytes(snapshot))]
        return [replace(message, finalized_blocks=self._alter_blocks(message.finalized_blocks))]

    def _alter_blocks(self, blocks):
        if not blocks:
            return blocks
        index = self.random.choice([0, len(blocks) - 1, self.random.randrange(len(blocks))])
        finalized = blocks[index]
        block, header = finalized.block, finalized.block.header
        later_header = replace(header, context=replace(header.context, time_ms=header.context.time_ms + 1))
        if finalized.certificate and self.random.random() < 0.4:
            statement = replace(finalized.certificate.statement, block_digest=later_header.digest)
            certificate = replace(finalized.certificate, statement=statement)
            invented = replace(finalized, block=replace(block, header=later_header), certificate=certificate)
            return (*blocks[:index], invented)
        replacement = self.random.choice(
            [
                replace(finalized, block=replace(block, header=later_header)),
                replace(finalized, block=replace(block, batches=block.batches[1:])),
                replace(finalized, documents=((b"invented",),)),
                replace(finalized, certificate=blocks[index - 1].certificate),
                replace(finalized, certificate=None),
            ]
        )
        altered = (*blocks[:index], replacement, *blocks[index + 1 :])
        return self.random.choice([altered, altered, altered[1:], blocks[:1], blocks[-1:]])
