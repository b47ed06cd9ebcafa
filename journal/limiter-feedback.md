# The limiter follows the meter

## Problem

The limiter added each device's set-point less its measured power to the meter, so that it need not wait for slow devices.
That power [never expired](bugs/bug-limiter-counts-on-empty-battery.md), and [counted twice](bugs/bug-limiter-oscillates-with-poll-period.md)
when the device's poll was older than the meter's. Of 24 random closed loops, with poll periods of 1 to 20 s, delays of up to 12 s, ramps, errors of 10% and
batteries that deliver nothing or a part, 18 did not settle within 300 s.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
| --- | --- |
| Let the pending power expire | It still mixes two measurements of different ages, which causes the oscillation. |
| Use the meter alone, at the same pace | It is an integrator with dead time, and winds up a battery that delivers nothing: 50 steps for 20 kW of excess beside 1,000 kW. |
| Wait for each device's response, for a bounded time, and then use the meter alone | Chosen. All 24 loops settle. |

A device that has not reached its set-point keeps it, so a slow ramp goes on, but is asked for no more in that direction. That also
applies to a return to the plan, where a dead time would otherwise cause an overshoot. I first meant to compare the power with the set-point. A device
whose own meter reads 10% low would then be blocked for good, so the test is on the change since its last complete response.

## The sign

| Option | Verdict |
| --- | --- |
| Refuse a map without both energy registers | It breaks working configs, and misses a meter that is installed in the opposite direction. |
| Stop at a contradiction | A load step that coincides with a step would end the protection until the next test, and no step would give one. |
| Reverse at a contradiction, with small steps until a confirmation | Chosen. A wrong reversal is tested by the very next step. |

Changes of the plan would give tests for free, but loads also change at the quarter-hour. A wrong sign that shows the site within its range causes
no step, and so stays unknown.
