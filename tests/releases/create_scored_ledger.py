"""Writes a ledger whose rewards 0.3.0 decided, under rules 2 and then 3.

Run it from a checkout of that release: PYTHONPATH=. python THIS_FILE OUTPUT SEED TURN_COUNT.
`archives/scored-ledger.jsonl.xz` has the seed 0 and 96 turns.
"""

import lzma
import random
import sys
from pathlib import Path

from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver


def create_ledger(seed, turn_count):
    generator, driver = random.Random(seed), LedgerDriver.create_funded(rules_version=2)
    driver.send(OPERATOR, commands.FundPool(10**9))
    keys, unaudited_ids = [driver.add_account(10**7) for _ in range(24)], []
    for index in range(turn_count):
        if index == turn_count // 2:
            driver.send(OPERATOR, commands.ActivateRules(3))
        key = generator.choice(keys[: generator.choice((2, 24))])
        unaudited_ids.append(turn_id := driver.complete_turn(key))
        while len(unaudited_ids) > generator.randrange(3):
            score_micros = int(10 ** generator.uniform(1.5, 5.5)) * (generator.random() > 0.1)
            driver.report_audit(
                unaudited_ids.pop(generator.randrange(len(unaudited_ids))), score_micros
            )
        if generator.random() < 0.04:
            driver.overturn_turn(turn_id)
            unaudited_ids = [turn.turn_id for turn in driver.state.unaudited_turns]
        elif generator.random() < 0.1:
            driver.withdraw_turn(key, held_ms=generator.randrange(400))
        elif generator.random() < 0.05:
            driver.change_parameters(max_reward=generator.randrange(100, 10**5))
        elif generator.random() < 1 / turn_count:
            driver.change_recipe(calibration_json=f'{{"index":{index}}}')
        driver.advance_time(generator.randrange(WINDOW_MS // 2))
    return driver.export_lines()


if __name__ == "__main__":
    lines = create_ledger(int(sys.argv[2]), int(sys.argv[3]))
    Path(sys.argv[1]).write_bytes(lzma.compress(b"\n".join(lines)))
