"""The OpenVINO GenAI side of llama_openvino.py, which runs it in an environment of its own.

`export CHECKPOINT FORMAT DIRECTORY` converts a model. `serve DIRECTORY PROPERTIES` reads one
JSON line of prompts at a time, and prints the time of each of their tokens.
"""

import json
import sys
import time

import numpy as np


def export_model(checkpoint, weight_format, directory):
    """Uses the defaults of `optimum-cli export openvino --weight-format`."""
    from openvino import save_model
    from openvino_tokenizers import convert_tokenizer
    from optimum.intel import OVModelForCausalLM, OVWeightQuantizationConfig
    from transformers import AutoTokenizer

    options = {"load_in_8bit": False}
    if bit_count := {"int4": 4, "int8": 8}.get(weight_format):
        options = {"quantization_config": OVWeightQuantizationConfig(bits=bit_count)}
    OVModelForCausalLM.from_pretrained(checkpoint, export=True, **options).save_pretrained(
        directory
    )
    models = convert_tokenizer(AutoTokenizer.from_pretrained(checkpoint), with_detokenizer=True)
    for name, model in zip(("tokenizer", "detokenizer"), models, strict=True):
        save_model(model, f"{directory}/openvino_{name}.xml")


def serve_prompts(directory, properties_json):
    import openvino
    import openvino_genai

    scheduler = openvino_genai.SchedulerConfig()
    scheduler.cache_size, scheduler.enable_prefix_caching = 2, False
    properties = json.loads(properties_json)
    pipeline = openvino_genai.ContinuousBatchingPipeline(directory, scheduler, "CPU", properties)
    print("{}", flush=True)
    for line in sys.stdin:
        request, config = json.loads(line), openvino_genai.GenerationConfig()
        config.max_new_tokens, config.ignore_eos = request["output_tokens"], True
        start_s = time.perf_counter()
        handles = [
            pipeline.add_request(index, openvino.Tensor(np.array([prompt], np.int64)), config)
            for index, prompt in enumerate(request["prompts"])
        ]
        times_s = [[] for _ in handles]
        while pipeline.has_non_finished_requests():
            pipeline.step()
            for handle, token_times_s in zip(handles, times_s, strict=True):
                while handle.can_read():
                    count = sum(len(output.generated_ids) for output in handle.read().values())
                    token_times_s += [time.perf_counter() - start_s] * count
        print(json.dumps(times_s), flush=True)


if __name__ == "__main__":
    {"export": export_model, "serve": serve_prompts}[sys.argv[1]](*sys.argv[2:])
