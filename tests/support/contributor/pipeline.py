import contextlib

from tests.contributor.network import (
    open_device,
    run_in_background,
)
from tests.contributor.scripted import (
    ScriptedContributor,
    wait_for_condition,
)


@contextlib.asynccontextmanager
async def run_contributor(network, seed, contributor_type=ScriptedContributor, **options):
    """Yield it once its session has started. It does not submit before `finish_turn`."""
    state, paths, receipts = await network.create_account(f"account-{seed}"), [], []
    options = network.create_options(seed=seed, **options)
    async with open_device(state, lambda attempt: paths.append(attempt.path)) as (client, device):
        contributor = contributor_type(client, device, options, receipts.append)
        contributor.paths, contributor.receipts = paths, receipts
        contributor.can_submit.clear()
        async with run_in_background(contributor.run(1)) as contributor.task:
            core = contributor.core
            await wait_for_condition(lambda: core.turn_machine and core.turn_machine.pacer)
            yield contributor
