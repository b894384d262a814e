"""A restore of a backup that release 0.1.0 wrote must suspend its keyless vouchers too."""

import shutil

import pytest

from mirelay.operator.backup import restore_backup
from mirelay.operator.layout import NetworkLayout
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tokens import decode_voucher
from tests.releases.create_archive import REPLICA_COUNT
from tests.releases.test_stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_replica_config,
    start_stored_network,
)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="F22: this restore looks like the upgrade"
)
async def test_keyless_voucher_is_refused_after_a_restore_of_format_1(tmp_path):
    layout = NetworkLayout(extract_archive(ARCHIVE_PATHS[0], tmp_path) / "network")
    for index in range(REPLICA_COUNT):
        config = load_replica_config(layout, index)
        shutil.rmtree(config.data_directory)
        restore_backup(tmp_path / "backup", config)
    voucher, key = decode_voucher((tmp_path / "voucher.txt").read_text()), SigningKey.generate()
    async with start_stored_network(tmp_path) as network:
        await network.client.get_status()
        await network.operator.accept_restore()
        with pytest.raises(RequestError, match="has no key"):
            await network.client.submit_request(key, voucher.create_request(key.public_key))
