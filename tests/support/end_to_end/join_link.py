import json

from tests.support.commands import run_mirelay_process


async def run_json(*arguments):
    exit_code, output, errors = await run_mirelay_process(*arguments, "--json")
    assert exit_code == 0, errors
    return json.loads(output)
