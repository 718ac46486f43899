// Prints how the openai package for Node sees a background response: in a poll, and with
// "stream" also in a plain stream and in the stream helper.
const OpenAI = require("openai");

async function readEvents(subscribe) {
  const types = [];
  try {
    await subscribe((event) => types.push(event.type));
    return { last_type: types.at(-1), error_code: null };
  } catch (error) {
    if (!(error instanceof OpenAI.APIError)) throw error;
    return { last_type: types.at(-1), error_code: error.code };
  }
}

async function readResponse(baseURL, apiKey, id, mode) {
  const { responses } = new OpenAI({ baseURL, apiKey, maxRetries: 0 });
  const { status, error, output_text } = await responses.retrieve(id);
  const result = { status, error, output_text };
  if (mode !== "stream") return result;
  const stream = await readEvents(async (handleEvent) => {
    for await (const event of await responses.retrieve(id, { stream: true })) handleEvent(event);
  });
  const helper = await readEvents((handleEvent) =>
    responses.stream({ response_id: id }).on("event", handleEvent).finalResponse(),
  );
  return { ...result, stream, helper };
}

readResponse(...process.argv.slice(2)).then((result) => console.log(JSON.stringify(result)));
