"""Writes a ledger whose rewards 0.5.0 decided, under rules 4 and then 5.

Run it from a checkout of that release: PYTHONPATH=. python THIS_FILE OUTPUT SEED TURN_COUNT.
`archives/scored-ledger-5.jsonl.xz` has the seed 0 and 160 turns. `scored-ledger.jsonl.xz` comes
from 0.3.0, under rules 2 and 3.
"""

import lzma
import random
import sys
from pathlib import Path

from msgspec import UNSET

from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR, VALIDATORS, WINDOW_MS, LedgerDriver


def create_ledger(seed, turn_count):
    generator, driver = random.Random(seed), LedgerDriver.create_funded(rules_version=4)
    driver.send(OPERATOR, commands.FundPool(10**9))
    keys, unaudited_ids = [driver.add_account(10**7) for _ in range(24)], []
    for index in range(turn_count):
        if index == turn_count // 2:
            driver.send(OPERATOR, commands.ActivateRules(5))
        key = generator.choice(keys[: generator.choice((2, 24))])
        unaudited_ids.append(turn_id := driver.complete_turn(key))
        while len(unaudited_ids) > generator.randrange(3):
            audited_id = unaudited_ids.pop(generator.randrange(len(unaudited_ids)))
            mean_level = 2 * (1 + 2 * (index // 40 % 2)) ** 2 * 0.97 ** (index % 40)
            report = commands.ReportAudit(
                audited_id,
                driver.hash_turn(audited_id),
                int(10_000 * generator.expovariate(1 / mean_level)),
                1024 if generator.random() > 0.02 else 2048,
                size_percent=generator.randrange(200) if index > turn_count // 2 else UNSET,
            )
            driver.send(VALIDATORS[0], report)
        if generator.random() < 0.04:
            driver.overturn_turn(turn_id)
            unaudited_ids = [turn.turn_id for turn in driver.state.unaudited_turns]
        elif generator.random() < 0.1:
            driver.withdraw_turn(key)
        elif generator.random() < 0.05:
            driver.change_parameters(max_reward=generator.randrange(100, 10**5))
        elif generator.random() < 1 / turn_count:
            driver.change_recipe(calibration_json=f'{{"index":{index}}}')
        driver.advance_time(generator.randrange(WINDOW_MS // 2))
    return driver.export_lines()


if __name__ == "__main__":
    lines = create_ledger(int(sys.argv[2]), int(sys.argv[3]))
    Path(sys.argv[1]).write_bytes(lzma.compress(b"\n".join(lines)))
