"""Tiny language and speech models with random weights, and data for them."""

import json
import wave

import numpy as np
import tokenizers
import torch
from torch.nn import functional

from mirelay.tasks.chat import conversion as chat_conversion
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.models.model_state import bind_weights
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.export import export_model
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.registry import load_task
from mirelay.tasks.speech import conversion as speech_conversion
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.snapshot import save_weights
from tests.tasks.backbone_models import import_library

TEMPLATE = (
    "<s>{% for item in messages %}[{{ item.role }}]{{ item.content }}<end>\n{% endfor %}"
    "{{ '[assistant]' if add_generation_prompt }}"
)
BYTE_VOCABULARY = {
    token: index
    for index, token in enumerate(sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet()))
}
WHISPER_TOKENS = [
    f"<|{name}|>"
    for name in ("startoftranscript", "en", "zh", "de", "translate", "transcribe", "notimestamps")
]


def save_chat_model(directory, model_type="llama", template=TEMPLATE, **fields):
    """The tokenizer adds a start token too, and pads with the token that ends a reply."""
    transformers = import_library("transformers")
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(BYTE_VOCABULARY, []))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = tokenizers.decoders.ByteLevel()
    tokenizer.add_special_tokens(["<s>", "</s>", "<end>"])
    tokenizer.post_processor = tokenizers.processors.TemplateProcessing(
        "<s> $A", special_tokens=[("<s>", 256)]
    )
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer,
        bos_token="<s>",
        eos_token="</s>",
        pad_token="<end>",
        chat_template=template,
    ).save_pretrained(directory)
    sizes = {"hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 3}
    config = transformers.AutoConfig.for_model(
        model_type,
        vocab_size=259,
        num_attention_heads=2,
        num_key_value_heads=2,
        bos_token_id=256,
        eos_token_id=257,
        **sizes | {"initializer_range": 0.2} | fields,
    )
    with GlobalRandomState(0).activate():
        transformers.AutoModelForCausalLM.from_config(config).save_pretrained(directory)
    return directory


def save_speech_model(directory, decoder_layer_count=1):
    transformers = import_library("transformers")
    tokenizer = transformers.WhisperTokenizer(BYTE_VOCABULARY | {"<|endoftext|>": 256}, [])
    tokenizer.add_special_tokens({"extra_special_tokens": WHISPER_TOKENS})
    extractor = transformers.WhisperFeatureExtractor()
    transformers.WhisperProcessor(extractor, tokenizer).save_pretrained(directory)
    token_ids = dict.fromkeys(("bos_token_id", "eos_token_id", "pad_token_id"), 256)
    token_ids["decoder_start_token_id"] = 257
    sizes = {"layers": 1, "attention_heads": 1, "ffn_dim": 16}
    config = transformers.WhisperConfig(
        vocab_size=264,
        d_model=32,
        max_target_positions=48,
        init_std=0.2,
        **{f"{part}_{key}": size for part in ("encoder", "decoder") for key, size in sizes.items()},
        **token_ids,
    )
    config.decoder_layers = config.decoder_attention_heads = decoder_layer_count
    with GlobalRandomState(0).activate():
        model = transformers.WhisperForConditionalGeneration(config)
        model.proj_out.weight.data[256].normal_(0, 0.2)  # As the padding token, it starts at zero.
    model.generation_config = transformers.GenerationConfig(
        is_multilingual=True,
        lang_to_id={"<|en|>": 258, "<|zh|>": 259, "<|de|>": 260},
        task_to_id={"translate": 261, "transcribe": 262},
        no_timestamps_token_id=263,
        max_length=48,
        **token_ids,
    )
    model.save_pretrained(directory)
    return directory


def import_task(name, directory, training_data, **options):
    """Return the runner and version 0, from the options as other machines receive them."""
    conversion = {"chat": chat_conversion, "speech": speech_conversion}[name]
    source, checkpoint = ModelSource(directory, "tiny"), directory.with_name("checkpoint")
    options = conversion.import_model(source, options, checkpoint, 0, training_data)
    runner = ModelRunner(load_task(name, json.loads(json.dumps(options))))
    return runner, load_checkpoint(runner, checkpoint, seed=1)


def train_weights(runner, weights, dataset, step_count, learning_rate=0.03):
    recipe = create_recipe(
        runner.task, {"batch_size": len(dataset), "learning_rate": learning_rate}
    )
    indices = np.arange(len(dataset))
    with start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as session:
        for _ in range(step_count):
            session.run_step()
        return session.take_snapshot()


def predict_text(runner, weights, user_input):
    task = runner.task
    return runner.map_batches(weights, [task.load_input(str(user_input))], task.predict_text)[0]


def check_gradients(runner, weights, dataset, original, create_inputs):
    """Compare one partly cached batch with `original`, which runs one example at a time."""
    indices, expected = np.arange(len(dataset)), []
    for batch in map(dataset.load_batch, indices[:, None]):
        logits = original(**create_inputs(batch)).logits[:, :-1][batch["is_target"][:, 1:]]
        expected.append(
            functional.cross_entropy(logits, batch["tokens"][batch["is_target"]].long())
        )
    sum(expected).backward()
    runner.compute_losses(weights, dataset, indices[::2])
    assert runner.task.prefix_cache.byte_count > 0
    with bind_weights(model := runner.task.create_model(), weights):
        losses = runner.task.compute_losses(model, dataset.load_batch(indices), None)
        losses.sum().backward()
    torch.testing.assert_close(losses, torch.stack(expected), rtol=1e-4, atol=0)
    for name in weights.manifest.parameter_slices:
        gradients = (item.get_parameter(name).grad for item in (model, original))
        torch.testing.assert_close(*gradients, rtol=1e-3, atol=1e-4)


def export_weights(runner, weights, directory):
    save_weights(weights, path := directory.with_name("weights"))
    export_model(runner.task, path, directory, directory)
    return directory


def create_conversation(*contents):
    roles = ["user", "assistant"] * len(contents)
    pairs = zip(roles, contents, strict=False)
    return {"messages": [{"role": role, "content": content} for role, content in pairs]}


def write_records(path, *records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def write_tone(path, frequency=440, rate=16_000, seconds=0.25, amplitudes=(0.5,)):
    """`amplitudes` has a value for each channel. Like speech, the power varies after one second."""
    times = np.arange(int(rate * seconds)) / rate
    tone = np.sin(2 * np.pi * frequency * times) * np.where(abs(times - 1.1) < 0.05, 1.6, 1)
    path.parent.mkdir(parents=True, exist_ok=True)
    with wave.open(str(path), "wb") as file:
        file.setparams((len(amplitudes), 2, rate, 0, "NONE", ""))
        file.writeframes((32767 * np.outer(tone, amplitudes)).astype("<i2").tobytes())
    return path


def read_examples(task, path):
    """Return each example's whole text and target text, and the reason for each skipped path."""
    (reader := task.create_reader()).read_path(path)

    def decode_tokens(tokens):
        return reader._tokenizer.decode(tokens.tolist(), skip_special_tokens=False)

    texts = [
        (decode_tokens(item.tokens), decode_tokens(item.tokens[item.is_target]))
        for item in reader.examples.values()
    ]
    return texts, {item.path.decode(): item.reason for item in reader.skipped_items}
