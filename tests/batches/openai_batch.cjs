// Runs a file as a batch with the openai package for Node, and prints its output.
const fs = require("fs");
const OpenAI = require("openai");

async function runBatch(baseURL, apiKey, path) {
  const client = new OpenAI({ baseURL, apiKey, maxRetries: 0 });
  const file = await client.files.create({
    file: fs.createReadStream(path),
    purpose: "batch",
    expires_after: { anchor: "created_at", seconds: 3600 },
  });
  await client.files.waitForProcessing(file.id);
  let batch = await client.batches.create(
    { input_file_id: file.id, endpoint: "/v1/completions", completion_window: "24h" });
  while (["validating", "in_progress"].includes(batch.status)) {
    await new Promise((resolve) => setTimeout(resolve, 100));
    batch = await client.batches.retrieve(batch.id);
  }
  const text = await (await client.files.content(batch.output_file_id)).text();
  for await (const item of client.files.list({ limit: 1 })) await client.files.delete(item.id);
  return text;
}

runBatch(...process.argv.slice(2)).then(
  (text) => process.stdout.write(text),
  (error) => {
    console.error(error.message);
    process.exitCode = 1;
  },
);
