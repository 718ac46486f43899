// The batches of all keys, with their progress.

import { requestConfirmation } from "./dialogs.js";
import { describe, describeText, getElement, render } from "./dom.js";
import { formatMoment, formatNumber } from "./format.js";
import { formatError } from "./messages.js";
import { describeButton, runOperation } from "./operations.js";
import { keepHoveredRowInPlace } from "./scroll_anchor.js";
import { describeBar, renderTable } from "./widgets.js";

const COLUMNS = ["Batch", "Key", "Status", "Progress", "Failed", "Tokens", "Created", "Ended", ""];
const ACTIVE_STATUSES = ["validating", "in_progress"];
const WAIT_REASONS = {
  workers: "waiting for desktops",
  daily_token_limit: "waiting for the key's daily limit",
  store_full: "waiting for space in the store",
};

export class BatchesView {
  #api;
  #nextSequenceNumber = 0;
  #shownSequenceNumber = -1; // a response to an earlier request is outdated

  constructor(api) {
    this.#api = api;
  }

  async refreshBatches() {
    const sequenceNumber = this.#nextSequenceNumber++;
    const [{ value, reason }] = await Promise.allSettled([this.#api.fetchJson("GET", "admin/batches")]);
    if (sequenceNumber < this.#shownSequenceNumber || reason?.name === "AbortError") return;
    this.#shownSequenceNumber = sequenceNumber;
    render(getElement("batches-error"), reason && `The batches are not current. ${formatError(reason)}`);
    if (reason) return;
    const rows = value.batches.map((batch) => this.#createRow(batch));
    keepHoveredRowInPlace(() => renderTable(getElement("batch-table"), COLUMNS, rows,
      "There are no batches. “layerpool batch run FILE” starts one."));
  }

  #createRow(batch) {
    const { total, completed, failed } = batch.request_counts;
    const endS = batch[`${batch.status}_at`];
    const isActive = ACTIVE_STATUSES.includes(batch.status);
    const detail = batch.errors?.data[0].message ?? WAIT_REASONS[batch.wait_reason];
    const cells = [
      [batch.endpoint, describe("small", { class: "unbroken" }, batch.id)],
      describe("bdi", {}, batch.key_name ?? batch.key_id),
      [
        describeText(batch.status === "failed" ? "bad" : "", batch.status.replace("_", " ")),
        detail && describe("small", {}, detail),
      ],
      describeBar(completed / total, `${formatNumber(completed)} of ${formatNumber(total)}`, "unbroken"),
      formatNumber(failed),
      formatNumber(batch.usage.total_tokens),
      formatMoment(batch.created_at),
      endS && batch.status !== "cancelling" && !isActive ? formatMoment(endS) : "not yet",
      isActive && describeButton({ subject: `batch/${batch.id}`, name: batch.id }, "Cancel",
        () => this.#cancelBatch(batch)),
    ];
    return { key: batch.id, cells };
  }

  async #cancelBatch(batch) {
    const question = `Stop this batch of ${batch.key_name}? Its finished results are kept.`;
    if (!await requestConfirmation(question, "Stop the batch")) return;
    runOperation(`batch/${batch.id}`, `Cancelling the batch of ${batch.key_name}`, async () => {
      await this.#api.fetchJson("POST", `admin/keys/${batch.key_id}/batches/${batch.id}/cancel`)
        .finally(() => void this.refreshBatches());
      return `The batch of ${batch.key_name} is cancelled.`;
    });
  }
}
