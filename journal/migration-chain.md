# A chain of migrations

## Problem

Each migration of 0.3.0 produced the `State` of its own day. Together they imported 26 modules of the market, and the
layouts of rules 1 and 2 embedded live protocol records. A rewrite of settlement would have had to keep three migrations
right at once, and a new field in `Flag` would have changed a layout that was called frozen. A field with a default was
filled silently, so a renamed balance would have become 0.

## Options

They were compared on paper, except for the chosen one.

| Option | Verdict |
| --- | --- |
| Add a third migration to today's state | Three conversions of the same money to maintain, in every later release one more. |
| Let release 0.3.0 migrate older states as a child process | No code to freeze, but reading a snapshot of 0.1.0 would need a second installation. |
| A strict chain, 1 to 2 to 3 | Step 1 would have to be written anew, and its result could differ from the direct migration that 0.3.0 released. |
| **Steps 1 and 2 produce a frozen layout 3, and only step 3 sees today's code** | Chosen. Release 0.3.0 is an exact oracle for both. |

Layout 3 was generated from the types of 0.3.0. Steps 1 and 2 got their own copies of the few constructors and constants
that they used. For every snapshot in one data directory of each of the four older archives, and for a perturbed copy of each archive's last one, their
result equals that of 0.3.0 byte for byte. The steps still use `protocol.members`, since every release must derive the
same members from a ledger, and that comparison would show a difference.

A proposal stays encoded in the layouts, because the encoding of a change is permanent.

## Making the last step hard to forget

| Check | What it finds | What it misses |
| --- | --- | --- |
| Check each record as it is copied | A new field | Records of which the archive has no instance, such as a retired meter. Such a step would first fail in a user's upgrade. |
| **Derive the copy from the two types** | Any new, renamed or retyped field at any depth, with any state | A removed field, and columns |
| A list of removed fields in each call | A removed field | Records that are split or built by hand |
| **Record in a test which fields the step reads** | A removed field, however the step is written | Columns |
| **Compare the arrays' shapes with a new district's** | An added or removed column | Swapped columns, and a changed unit |
| **Continue an archive's ledger, and compare with what 0.3.0 billed** | A changed meaning of open money | Whatever the archive lacks |

Four planted changes each failed: a defaulted field in `RetiredMeter`, one in the protocol's `ScheduleReference`, a removed
field of `State`, and a further column of the meter table. The price is one override for every new field, also for one whose default would have been right.

## The archive of 0.3.0

A default needs a closed billing period. A day of solves would have made the archive several times larger, so its ledger halts for
90 intervals, and then gets their readings. It has 797 blocks in 1.2 MB. Three guesses were wrong:

- A dismissed case leaves no provisional ruling. Only one that settles the gap does.
- A register that falls in the span after its spike is handled by a hold, and leaves no transfer. The spike has to last for a second reading.
- The site in default lost its call, because it earned more from selling its positions than it owed. It now bids only what it draws.

## Running districts of earlier releases

An approved upgrade names the next rules version, so one of 0.2.0 names version 3. If 0.4.0 accepted that too, the
owners' approval would no longer fix which rules follow. It would also have to keep the [second start of 0.2.0](bugs/bug-later-upgrade-split.md),
110 lines that patch a released program. Such a district therefore upgrades twice, and `validator upgrade` says so. Release
0.1.0 records no approval, so its direct upgrade needs no code of its own beyond what it had, and stays.

Each test installation of 0.3.0 compiled its kernels anew, which took about 60 s on a loaded machine. The installations of one release now
share a cache, and the test that upgrades the archive of 0.3.0 took 15 s instead of 76 s.

The live upgrade from 0.3.0 at first took 188 s. Its meters sign past times, so that intervals end on demand, and 0.3.0 takes that for a slow clock: the first bills
waited 118 s for their timeout, and were estimates. The test now commits timely first readings before the validators start, and takes 75 s.
