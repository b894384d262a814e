"""Mutated requests and exports raise only the documented errors, and never break a promise."""

import json
from collections import Counter

import msgspec
from msgspec.structs import replace

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.protocol import commands
from mirelay.protocol.entries import (
    STORED_ENTRY_DECODER,
    compute_entry_hash,
    decode_body,
)
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose
from mirelay.protocol.types import decode_json
from tests.fuzz.mutation import iterate_generators, mutate_document, mutate_json
from tests.ledger.driver import (
    CHALLENGER,
    HOLDER,
    OPERATOR,
    SUCCESSOR,
    UNREGISTERED,
    VALIDATORS,
    WINDOW_MS,
    LedgerDriver,
    create_submission,
)
from tests.ledger.promise_oracle import PromiseOracle
from tests.support.findings import HARM


def create_busy_ledger():
    """Turn 1 is accepted and challenged, and turn 2 is in training."""
    driver = LedgerDriver.create_funded()
    driver.start_challenge(driver.complete_turn(SUCCESSOR))
    driver.start_turn(HOLDER)
    return driver


def list_valid_requests(driver):
    member = replace(driver.state.genesis.members[0], generation=1)
    return [
        (UNREGISTERED, driver.create_voucher(500).create_request(UNREGISTERED.public_key)),
        (CHALLENGER, commands.JoinQueue()),
        (CHALLENGER, commands.LeaveQueue()),
        (HOLDER, create_submission(2, driver.state.head)),
        (HOLDER, commands.WithdrawTurn(2)),
        (SUCCESSOR, commands.WithdrawCredits(5, "reference")),
        (HOLDER, commands.OpenChallenge(1, 1000, "evidence")),
        (
            VALIDATORS[0],
            commands.ReportGate(2, driver.hash_turn(2), HARM),
        ),
        (VALIDATORS[1], commands.ReportAudit(1, driver.hash_turn(1), 5)),
        (VALIDATORS[1], commands.ReportChallenge(1, driver.hash_challenge(1), True, HARM)),
        (VALIDATORS[0], commands.ReportConfirmation(1, driver.hash_challenge(1), HARM, 1)),
        (VALIDATORS[0], commands.ReportGate(2, driver.hash_turn(2))),
        (OPERATOR, commands.FundPool(5)),
        (OPERATOR, commands.SetPaused(True)),
        (OPERATOR, commands.ReplaceMember(member)),
        (OPERATOR, commands.RevertVersion(1, "text")),
        (OPERATOR, commands.SetExcluded(HOLDER.public_key, True, HARM)),
        (VALIDATORS[0], commands.ReportConfirmation(1, driver.hash_challenge(1), HARM, 1)),
        (VALIDATORS[0], commands.ReportGate(2, driver.hash_turn(2))),
        (OPERATOR, commands.ChangeParameters(1, driver.state.parameters, "text")),
        (OPERATOR, commands.CloseNetwork("text")),
    ]


def test_mutated_envelope_is_refused_unless_its_content_is_unchanged():
    driver = create_busy_ledger()
    message = driver.sign(HOLDER, create_submission(2, driver.state.head))
    for generator in iterate_generators(2000):
        try:
            data = mutate_json(generator, msgspec.json.encode(message))
            mutated = decode_json(data, SIGNED_MESSAGE_DECODER)
            mutated.verify_signature(driver.state.network_id, Purpose.REQUEST)
        except RequestError:
            continue
        assert mutated == message


def test_mutated_payload_is_refused_or_applied_without_breaking_a_promise():
    outcomes = Counter()
    for generator in iterate_generators(40):
        driver = create_busy_ledger()
        for key, request in generator.choices(list_valid_requests(driver), k=150):
            message = driver.sign(key, request)
            payload = mutate_json(generator, message.payload.encode()).decode(errors="replace")
            message = replace(message, payload=payload)  # The leader has checked the signature.
            try:
                decide_command(driver.state, message)
            except RequestError as error:
                msgspec.json.encode(error.body)
                outcomes[error.code] += 1
                continue
            # Followers decode what the leader encodes.
            entry = driver.apply(message)
            assert decode_body(entry.body) == entry
            outcomes["applied"] += 1
        driver.advance_time(WINDOW_MS)
        oracle = PromiseOracle(driver.entries[0])
        for entry in driver.entries[1:]:
            oracle.check_entry(entry)
    assert outcomes["applied"] > 100
    assert len(outcomes) > 8


def test_mutated_export_is_refused_or_has_the_same_summary():
    lines = create_busy_ledger().export_lines()
    expected = verify_ledger(lines)
    for generator in iterate_generators(600):
        index = generator.randrange(len(lines))
        line = mutate_json(generator, lines[index])
        if generator.random() < 0.5:
            line = forge_entry(generator, lines[index])
        try:
            summary = verify_ledger([*lines[:index], line, *lines[index + 1 :]])
        except LedgerVerificationError:
            continue
        assert summary == expected


def forge_entry(generator, line):
    """Recompute the hash, so that the mutation reaches the state machine."""
    line = json.dumps(mutate_document(generator, json.loads(line))).encode()
    try:
        entry = STORED_ENTRY_DECODER.decode(line)
    except msgspec.DecodeError:
        return line
    return msgspec.json.encode({**entry, "hash": compute_entry_hash(entry)})
