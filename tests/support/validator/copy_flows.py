from mirelay.client.synchronizer import WeightsSynchronizer


async def fetch_delta(network, start_version, end_version):
    synchronizer = WeightsSynchronizer(network.client, network.directory / "weights")
    await network.wait_for_turn(end_version, lambda turn: turn.version)
    start, end = [await synchronizer.get_weights(item) for item in (start_version, end_version)]
    return end.parameters - start.parameters


async def submit_delta(network, account, delta, before_step=None):
    def add_delta(trainer):
        weights = trainer.base.weights.copy()
        weights.parameters += delta
        return weights

    options = network.create_options(
        turn_count=32, create_weights=add_delta, before_step=before_step
    )
    *_, turn = await network.contribute(account, options)
    return await network.wait_for_turn(turn.turn_id)
