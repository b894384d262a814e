"""Federated averaging over direct messages, because `FedAvg.start` polls only every 3 s."""

import itertools
import os
import time

from flwr.app import Array, ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.serverapp import ServerApp
from flwr.serverapp.strategy.strategy_utils import aggregate_arrayrecords
from turn import SITE_COUNT, load_initial_tensors, save_version, train_collection

POLL_INTERVAL_S = 0.1
SERVER_RATE = float(os.environ["SERVER_RATE"])

client = ClientApp()
server = ServerApp()


def encode_tensors(tensors):
    return ArrayRecord({name: Array(tensor) for name, tensor in tensors.items()})


def decode_tensors(record):
    return {name: array.numpy() for name, array in record.items()}


@client.train()
def train_model(message, context):
    tensors, index = decode_tensors(message.content["weights"]), message.content["config"]["index"]
    if index == 0:
        save_version(tensors)
    tensors, example_count = train_collection(tensors, index, index % SITE_COUNT)
    metrics = MetricRecord({"example_count": example_count})
    content = RecordDict({"weights": encode_tensors(tensors), "metrics": metrics})
    return Message(content, reply_to=message)


@server.main()
def average_models(grid, context):
    weights, indices = encode_tensors(load_initial_tensors()), itertools.count()
    while len(node_ids := list(grid.get_node_ids())) < SITE_COUNT:
        time.sleep(POLL_INTERVAL_S)
    while True:
        messages = [
            Message(
                RecordDict({"weights": weights, "config": ConfigRecord({"index": next(indices)})}),
                dst_node_id=node_id,
                message_type="train",
            )
            for node_id in node_ids
        ]
        pending_ids, contents = set(grid.push_messages(messages)), []
        while pending_ids:
            time.sleep(POLL_INTERVAL_S)
            for reply in list(grid.pull_messages(pending_ids)):
                pending_ids.remove(reply.metadata.reply_to_message_id)
                contents.append(reply.content)
        means = decode_tensors(aggregate_arrayrecords(contents, "example_count"))
        tensors = {
            name: (old + SERVER_RATE * (means[name] - old)).astype(old.dtype)
            for name, old in decode_tensors(weights).items()
        }
        weights = encode_tensors(tensors)
        save_version(tensors)
