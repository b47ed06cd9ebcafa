# Corrections count on a device that ignores its set-point

**Found by** [the new-user trial](../hub-trial.md).

**How it showed.** Corrections raised such a battery's relief from 70 to 250 kW, while the flow stayed at 541 kW.

**Cause.** The planner knows only whether a device is in service. `device_not_following` begins after 1 minute, and the outage after 5. A set-point that the device meets by chance, such as 0, restarts both times.

**Still open.** The planner lacks a state between the two: in service, but fixed at its measured power. No option below was built.

| Option | Cost |
| --- | --- |
| Bid the device at its measured power from the problem on | A new input of the planner, and a test set-point that shows when the device follows again. It is the fix of the cause. |
| Begin the outage after 1 minute | A slow start would take a working device out of service for an hour |
| Keep the fault while the set-point equals the unchanged power | A set-point that ends before a working device responds would cause an outage |

A report of `in_service` ends it at once.

**Test.** `test_correction_bid_has_no_relief_from_a_battery_that_ignores_its_set_point` is expected to fail after 90 s, and after 570 s with one set-point of 0. The bid has 200 kW of discharge in both.
