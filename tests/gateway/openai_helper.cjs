// Prints one chat completion twice with the openai package for Node: from its stream helper, and whole.
const OpenAI = require("openai");

async function readCompletions(baseURL, apiKey, options) {
  const { completions } = new OpenAI({ baseURL, apiKey, maxRetries: 0 }).chat;
  const body = JSON.parse(options);
  return [await completions.stream(body).finalChatCompletion(), await completions.create(body)];
}

readCompletions(...process.argv.slice(2)).then((result) => console.log(JSON.stringify(result)));
