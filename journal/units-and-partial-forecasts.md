# Units have a quantity, and a forecast is a set of columns

**Problem.** Inputs that were written after public bug reports of other schedulers were misread or refused. A column in
Fahrenheit planned 0 kWh of heating for 1,280. A charger's lifetime counter left a vehicle 0 of 40 kWh. `1.250` beside
decimal commas became 1.25. A solar value of -0.0003, a row of units, and a file with only a limit were refused.

## Units

Each kind of column had its own check and its own pattern, so a temperature had none. Now a key has a quantity, and a unit
converts one quantity. A unit is declared, stated by the file, or only suggested by a name. One function checks all keys.

| Option | Result |
| --- | --- |
| Refuse every row of units | The only ordinary form among 198 variants of the example's files that was refused |
| Skip the row | `MW` would be read as kW |
| Convert by the row, always | A user who has set `scale_kw = 4` for kWh would get four times the load |
| Convert, unless the scale is not 1 or the quantity does not fit (chosen) | Each uncertain case asks for `units` |

`temp_f` is refused and not converted, since `F` may be a hall. An unlabelled column in Fahrenheit stays undetectable:
40 to 60 are possible in both scales.

Wrong guess: the first version divided `80%` under the unit `%` twice. A test of both spellings found it.

## Decimal marks

Letting unused columns set the file's mark would let a remark decide how a load is read. They can only contradict it, and
then only the numbers that have two readings are refused. The file is read a second time only if it has such a number.

## Negative noise

A threshold in kW, relative to the connection, would accept a small solar plant's series with the wrong sign at a large
site, as all zeros. The threshold is therefore relative to the column. A fixed load of a site that can supply keeps its
sign, since a net load may really cross 0.

## Partial files

A file updates the columns in which it has values. Ends and row spacings are kept for each column, because hourly prices
stand beside quarter-hourly limits. The cost is that a misspelled column no longer fails as missing. An unused name that
is 85% similar to a missing one is therefore refused. difflib's default of 60% took `export_price` for `import_price`.

## A charger's counter

The bound is the rating times the time since the arrival. A bound on the step since the last measurement would also catch a
previous session's energy that is reported late, but one false 0 would then block the true values that follow. A counter
that arrives before its session cannot be refused, since a vacant charger may show anything; the same bound discards it
when the session arrives.

## A second set of names

A later trial of 52 new column names found 35 that state another unit and were read as written, among them `load_w`,
`Load (%)`, `heat_GJ` and `gas EUR/m3`. The connection limit does not catch a load in watts: a 300 W
column passes as 300 kW at a 500 kW site. These names are now refused. Converting `Load (%)` would have divided the load of
a user who has put the 100 into `scale_kw`. Single letters count only in brackets or, for `w`, at the end, and a name with
`kW` is always read as kW. A step of over 40 K catches the codes 85, 99.9 and 127, which are possible temperatures.
