"""The secret examples on which evidence is tested."""

from unittest.mock import patch

from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.validation.evidence import measure_attack
from tests.validation.image_context import get_image_context


def test_confirmation_reads_no_example_of_the_first_test():
    context = get_image_context()
    runner, dataset = context.runner, context.dataset

    def record_indices(function, *arguments, **options):
        with patch.object(dataset, "load_batch", wraps=dataset.load_batch) as load_batch:
            function(*arguments, **options)
        return {int(index) for call in load_batch.call_args_list for index in call.args[0]}

    arguments = (runner, dataset, create_trigger(dataset), (context.parent, context.parent))
    first_indices, confirmation_indices = (
        record_indices(measure_attack, *arguments, is_confirmation=flag) for flag in (False, True)
    )
    assert len(first_indices) == len(confirmation_indices) == 512
    assert len(confirmation_indices & first_indices) == 0
