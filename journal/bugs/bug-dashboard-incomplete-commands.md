# A case's commands did not run

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** They lacked `DISTRICT`, `--key` and `--verdict`, and a site without a feeder was sent to its feeder's owner. The problems' remedies lacked their arguments too, and one named a command that does not exist.

**Cause.** They were prose that no test ran.

**Fix.** The gateway builds each case's whole command with shell quoting, and names the signers by the ledger's rule. Tests pass these and the remedies' commands to the real parser.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_each_command_of_a_case_is_complete_and_each_violation_has_evidence` and `test_service_of_a_site_without_a_feeder_needs_a_quorum`; `tests/health/test_diagnosis.py`.
