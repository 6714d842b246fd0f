"""Small ONNX encoders."""

import numpy as np
from onnx import TensorProto, helper, numpy_helper

from tests.support.agent_rows import FEATURE_COUNT


def draw_weights(seed):
    return np.float32(np.random.default_rng(seed).normal(size=(FEATURE_COUNT, 6)))


def build_model(seed=0, input_shape=("rows", FEATURE_COUNT), *, pools_rows=False):
    """Return the bytes of a model that computes `log(features) @ weights`."""
    nodes = [helper.make_node("Log", ["x"], ["y"]), helper.make_node("MatMul", ["y", "w"], ["z"])]
    if pools_rows:
        nodes.append(helper.make_node("ReduceMean", ["z"], ["mean"], axes=[0]))
    graph = helper.make_graph(
        nodes,
        "encoder",
        [helper.make_tensor_value_info("x", TensorProto.FLOAT, input_shape)],
        [helper.make_tensor_value_info(nodes[-1].output[0], TensorProto.FLOAT, None)],
        [numpy_helper.from_array(draw_weights(seed), "w")],
    )
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    return model.SerializeToString()
