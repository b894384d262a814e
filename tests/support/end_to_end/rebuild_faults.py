def delete_snapshots(network):
    for path in network.get_data_directory(0).snapshot_directory.glob("*.safetensors"):
        path.unlink(missing_ok=True)
