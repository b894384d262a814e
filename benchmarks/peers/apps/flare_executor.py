"""An executor, because FLARE's client API polls at a fixed interval of 0.5 s."""

from nvflare.apis import dxo
from nvflare.apis.executor import Executor
from nvflare.app_common.abstract.model import make_model_learnable
from nvflare.app_common.abstract.model_persistor import ModelPersistor
from turn import count_versions, load_initial_tensors, save_version, train_collection


class InitialModelPersistor(ModelPersistor):
    def load_model(self, fl_ctx):
        return make_model_learnable(load_initial_tensors(), {})

    def save_model(self, model, fl_ctx):
        pass


class TurnExecutor(Executor):
    def execute(self, task_name, shareable, fl_ctx, abort_signal):
        tensors = dxo.from_shareable(shareable).data
        if not count_versions():
            save_version(tensors)
        tensors, _ = train_collection(tensors, count_versions() - 1, 0)
        save_version(tensors)
        return dxo.DXO(dxo.DataKind.WEIGHTS, tensors).to_shareable()
