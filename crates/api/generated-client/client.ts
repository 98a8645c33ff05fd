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

const named = { params: { path: { space, type: "order", name: "A-1" } } };
const put = await client.PUT("/v1/spaces/{space}/named/{type}/{name}", { ...named, body: { title: "axle", crew: 7 } });
ok(put.data, put.error?.message);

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
