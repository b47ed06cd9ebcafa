# One oversized answer froze agents and gateways

**Found by** the tester of guards and access rules, a model.

**How it showed.** A faulty validator answered a status poll with 120 MiB of empty inclusions. An agent took up to 2.6 GiB and was held, and a gateway did not answer for 30 s.

**Cause.** Every reader accepted frames of 128 MiB, decoded a frame before it looked for its request, and stayed connected after an unrequested one. Several sequences had no maximum length, and a small item takes 20 times its size once it is decoded.

**Fix.** Each request has a limit for its answer: 256 KiB for a status, 16 MiB for a proof, and 4 KiB more per site for a block or a document. A connection accepts only frames that an unanswered request allows. It reads the request's id first, skips a late answer, and closes on an unrequested one. Inclusions, leaves and receipts have maximum lengths, also in an answer that comes through a gateway.

**Cost.** A reader that has not called `read_members` cannot read a block or a schedule once several thousand sites have joined after the founding.

**Tests.** `tests/client/test_answer_limits.py`.
