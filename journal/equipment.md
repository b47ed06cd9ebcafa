# Reading meters without a user's code

## Problem

The meter's service took only its own JSON, so every installer had to write a driver, with reconnection and error handling. A trial
needed 172 lines of glue without either. A driver's typical mistake, passing on a "not available" code, ends up signed on the ledger.

## Design

A driver has one operation, "read a snapshot or raise after a bounded time". One poller owns the period, the retry and the problems. A register
map is a dictionary of `Point`, which a user's config and the SunSpec models share, so there is one decoder. A writable point can later be a
`Point` with an encoder and a revert register, and an inverter or a battery one more entry in `sunspec_models.py`.

| Question | Options | Choice |
| --- | --- | --- |
| SunSpec | pysunspec2, or three maps of three points | The maps. pysunspec2 brings a second Modbus client, which blocks. It served as the reference instead. |
| P1 | dsmr-parser, or a decoder of 67 lines | The decoder. dsmr-parser 1.13 pins `dlms_cosem==21.3.2` and `Tailer==0.4.1`, and needs the country's specification as a setting, whereas two OBIS codes are the same everywhere. |
| Reconnection | pymodbus' own, or the poller's | The poller's. pymodbus backs off to 300 s by default, and P1 needs a retry anyway. |
| Gaps in a map | One request across them, or one for each run | One for each run, since a device may refuse unmapped registers. Value and scale factor can then come from different moments, so the factor is read before and after. A SunSpec model has no gaps, and takes one request. |
| A heat meter that is down | Repeat its last value, sign nothing, or repeat within the card's update time | The last. The ledger already allows for that age, and a short outage does not stop the electricity readings. |

## What was not as expected

- SunSpec's code for a missing accumulator is 0, which is also the true export of most sites. Refusing every 0 would never sign for them, and
  accepting it would sign a restarting meter's zeros. The driver accepts 0 beside a counting register, until that register has counted itself. After a restart, the last signed reading tells that.
- pymodbus 3.17 raises on an undecodable frame inside the event loop's callback. I expected that to end the service on a serial port, which was wrong: of 40,000 random
  frames with a valid CRC, none raised on RTU, and 38,426 did on TCP. There it logs a traceback at every poll, so the bus discards such frames, and the request times out.
- A 32-bit counter with a scale other than 1 Wh overflows at a value that the ledger takes for a fall. Unwrapping it needs a count of overflows that survives
  a lost state directory and ends at a meter's exchange. [Equipment control](equipment-control.md) has the solution.

## Checks against other programs

None of these inputs is in the repository, and no real device was used.

| Source | Result |
| --- | --- |
| dsmr_parser's 19 example telegrams | The same 15 pass the CRC as in dsmr_parser; the other 4 have none. 14 give both registers, and the 15th has none. |
| pysunspec2 1.3.7: its device file `device_1547.json`, and its encoding of the models 201 to 204 and 211 to 214 | All three values equal pysunspec2's in all nine images, with model 701's power negated as intended. |
| mbpoll 1.4.11 on the tests' simulated device, by TCP and RTU | It reads the same `int32` and `float32` as the driver, in both word orders. |
