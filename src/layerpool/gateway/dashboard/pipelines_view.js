// The table of pipelines.

import { describeText, getElement } from "./dom.js";
import { formatLayers } from "./format.js";
import { countRequests } from "./node_state.js";
import { renderTable } from "./widgets.js";

const COLUMNS = [
  "Pipeline", "State", "Running", "Waiting", "Stages", "Layers with one copy", "Epoch", "Leader",
];
const STATES = {
  serving: ["good", "serving"],
  loading: ["warning", "loading"],
  insufficient_memory: ["bad", "stopped: too little memory"],
  unavailable: ["bad", "stopped: desktops are missing"],
};

export function renderPipelines(pipelines) {
  const rows = pipelines.map((pipeline) => {
    const { running, waiting } = countRequests(pipeline);
    const { stages, prompt_stages: promptStages, single_copy_layers: exposedLayers } = pipeline;
    return {
      key: `pipeline/${pipeline.pipeline_id}`,
      cells: [
        pipeline.pipeline_id,
        describeText(...STATES[pipeline.load.state]),
        running,
        waiting,
        promptStages.length ? `${stages.length}, and ${promptStages.length} for prompts` : stages.length,
        exposedLayers.length ? describeText("warning", formatLayers(exposedLayers)) : "none",
        pipeline.epoch,
        pipeline.leader,
      ],
    };
  });
  renderTable(getElement("pipelines"), COLUMNS, rows, "There is no pipeline yet.");
}
