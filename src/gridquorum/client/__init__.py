"""The light client: submits entries, follows the ledger and verifies what it reads."""

from gridquorum.client.answers import Schedule
from gridquorum.client.client import Client
from gridquorum.client.monitor import DistrictMonitor
from gridquorum.client.observer import Observer
from gridquorum.client.outbox import QueueFullError, SubmitResult
from gridquorum.client.reader import Reader
from gridquorum.client.replica_reader import ReplicaReader
from gridquorum.client.site_client import SiteClient, VerifiedRequest, VerifiedRow
from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import ReadError, Verified, VerifyingReader

__all__ = [
    "Client",
    "DistrictMonitor",
    "Observer",
    "QueueFullError",
    "ReadError",
    "Reader",
    "ReplicaReader",
    "Schedule",
    "SiteClient",
    "SubmitResult",
    "Verified",
    "VerifiedRequest",
    "VerifiedRow",
    "Verifier",
    "VerifyingReader",
]
