# F1782: the demo crashed when a visitor used it

**Found by** an independent, model-run test of the dashboard in Chromium.

**Symptom.** A newcomer who followed the demo's dashboard ended it with `KeyError`. `network set deposit=800` ended it with `deposit_not_agreed`.

**Cause.** The harness knew only its own accounts. Those agreed only to the first deposit, and a cheater's voucher covers just that.

**Fix.** Other accounts have the behavior `visitor`, and count neither as honest nor as cheaters. The harness's accounts agree to any deposit, and one that cannot afford a raised one leaves.
The report lists a cheater that left before its turn. Without a raised deposit, missing funds still fail the run.

**Cost.** None. **Test.** `end_to_end/test_demo_visitors.py`.
