// Prints a chat completion from the openai package for Node, with a timeout in its constructor.
const OpenAI = require("openai");

const [baseURL, apiKey, timeoutMs] = process.argv.slice(2);
new OpenAI({ baseURL, apiKey, timeout: Number(timeoutMs) }).chat.completions
  .create({ model: "default", messages: [{ role: "user", content: "hi" }] })
  .then((completion) => process.stdout.write(completion.choices[0].message.content));
