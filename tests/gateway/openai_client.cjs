// Streams a chat completion with the openai package for Node, and prints the text or the error.
const OpenAI = require("openai");

async function streamChat(baseURL, apiKey, model, maxTokens) {
  const stream = await new OpenAI({ baseURL, apiKey, maxRetries: 0 }).chat.completions.create({
    model,
    messages: [{ role: "user", content: "hi" }],
    max_completion_tokens: Number(maxTokens),
    stream: true,
  });
  let text = "";
  for await (const chunk of stream) text += chunk.choices[0].delta.content;
  return text;
}

streamChat(...process.argv.slice(2)).then(
  (text) => process.stdout.write(text),
  (error) => {
    console.error(error.message);
    process.exitCode = 1;
  },
);
