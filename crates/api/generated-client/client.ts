// A client that is generated from the OpenAPI description, used against a running device. .ci/steps/40-openapi compiles and runs it.

import { deepEqual, ok } from "node:assert/strict";
import createClient from "openapi-fetch";
import type { operations, paths } from "./generated.js";

type IsVague<T> = unknown extends T
  ? true
  : T extends readonly (infer Item)[]
    ? IsVague<Item>
    : Record<string, never> extends Required<T>
      ? true
      : false;
type AnswerOf<Operation> = Operation extends { responses: { 200: { content: { "application/json": infer Json } } } }
  ? Json
  : never;
/** The operations whose answer, or list of objects, has no named field. Only `wake` answers with nothing. */
type Vague = {
  [Name in keyof operations]: AnswerOf<operations[Name]> extends infer Answer
    ? true extends IsVague<Answer extends { objects: infer Objects } ? Objects : Answer>
      ? Name
      : never
    : never;
}[keyof operations];
export const onlyWake: [Vague] extends ["wake"] ? true : Vague = true;

const [baseUrl, space = ""] = process.argv.slice(2);
const client = createClient<paths>({ baseUrl, headers: { authorization: `Bearer ${process.env.TOKEN}` } });

type Told = operations["stream_events"]["responses"][200]["content"]["text/event-stream"];
const stream = await client.GET("/v1/spaces/{space}/events", { params: { path: { space } }, parseAs: "stream" });

const named = { params: { path: { space, type: "order", name: "A-1" } } };
const put = await client.PUT("/v1/spaces/{space}/named/{type}/{name}", { ...named, body: { title: "axle", crew: 7 } });
ok(put.data, put.error?.message);

let [unread, isSaved] = ["", false];
for await (const text of stream.data!.pipeThrough(new TextDecoderStream()) as unknown as AsyncIterable<string>) {
  const lines = (unread + text).split("\n");
  unread = lines.pop()!;
  const events = lines.filter((line) => line.startsWith("data: ")).map((line) => JSON.parse(line.slice(6)) as Told);
  if ((isSaved = events.some((told) => told.event === "saved" && told.change === put.data.change))) break;
}
ok(isSaved);

const byId = { params: { path: { space, object: put.data.id } } };
for (const { data } of [
  await client.GET("/v1/spaces/{space}/named/{type}/{name}", named),
  await client.GET("/v1/spaces/{space}/objects/{object}", byId),
  await client.POST("/v1/spaces/{space}/objects/{object}/fetch", byId),
]) {
  deepEqual([data?.value, data?.name, data?.held_heads], [{ title: "axle", crew: 7 }, "A-1", [put.data.change]]);
}

const conflicted = await client.GET("/v1/spaces/{space}/conflicts", { params: { path: { space } } });
deepEqual(
  conflicted.data?.objects.flatMap((object) => object.conflicts.map((conflict) => conflict.path)),
  [],
);
const absent = await client.GET("/v1/spaces/{space}", { params: { path: { space: "0".repeat(64) } } });
deepEqual(absent.error?.error, "not_found");
