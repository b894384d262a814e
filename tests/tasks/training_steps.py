"""Trains with a task's own optimizer, without a network's recipe."""


def run_steps(runner, parent, dataset, indices, rate_factors, seed=0):
    """Return the weights after one step for each of `rate_factors`."""
    with runner.start_session(parent, dataset, indices, seed=seed) as session:
        for factor in rate_factors:
            session.run_step(factor)
        return session.get_live_weights()


def list_rate_factors(step_count):
    """Return a linear warm-up during the first tenth of the steps, and then a linear decay."""
    return [
        min(10 * (index + 1) / step_count, (1 - index / step_count) / 0.9, 1.0)
        for index in range(step_count)
    ]
