# Corrections count on a device that ignores its set-point

**Found by** [the new-user trial](../hub-trial.md).

**How it showed.** Corrections raised such a battery's relief from 70 to 250 kW, while the flow stayed at 541 kW.

**Cause.** The planner knows only whether a device is in service. `device_not_following` begins after 1 minute, and the outage after 5. A set-point that the device meets by chance, such as 0, restarts both times.

**Fix.** From `device_not_following` on, a correction bids the device as fixed, like one under an override. Its set-point stays, and shows when it follows again. The time of a lasting fault is kept until the device's power has changed, so a set-point that it meets by chance only interrupts it.

| Rejected option | Cost |
| --- | --- |
| Begin the outage after 1 minute | A slow start would take a working device out of service for an hour |
| Keep the fault while the set-point equals the unchanged power | A set-point that ends before a working device responds would cause an outage |

**Cost.** Corrections still count on the device in a fault's first minute, and plans of later intervals until its outage. Until then, a slow start looks the same.

**Test.** `test_correction_bid_has_no_relief_from_a_battery_that_ignores_its_set_point` had 200 kW of discharge after 90 s, and after 570 s with one set-point of 0. `test_only_a_change_of_power_clears_the_time_that_a_device_has_ignored_set_points`.
