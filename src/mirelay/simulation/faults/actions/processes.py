"""Faults of a process: it is killed or paused, or its wall clock jumps."""

import asyncio

from mirelay.simulation.faults.actions.injection import Injection, enter_contexts

_CLOCK_OFFSET_RANGE_S = (3600.0, 48 * 3600.0)
_CLOCK_JUMP_COUNT = 3


async def kill_nodes(injection: Injection) -> bool:
    with enter_contexts(node.keep_stopped() for node in injection.nodes):
        await injection.hold_fault()
    return True


async def pause_nodes(injection: Injection) -> bool:
    with enter_contexts(node.keep_paused() for node in injection.nodes):
        await injection.hold_fault()
    return True


async def shift_clocks(injection: Injection) -> bool:
    generator, controls = injection.generator, [node.control for node in injection.nodes]
    for control in controls:
        control.shifted_read_count = 0
    for _ in range(_CLOCK_JUMP_COUNT):
        for control in controls:
            sign = generator.choice((-1, 1))
            control.clock_offset_s = sign * generator.uniform(*_CLOCK_OFFSET_RANGE_S)
        await asyncio.sleep(injection.duration_s / _CLOCK_JUMP_COUNT)
    for control in controls:
        control.clock_offset_s = 0
    return any(control.shifted_read_count for control in controls)
