// The space's types, and what all parts of the screen share.

import { type Device, objectOf, type Space, type TableObject, type TableRow } from "instep";
import { useQuery } from "instep/react";
import { createContext, useContext } from "react";

export const STATES = ["open", "started", "done"] as const;

// Steps and photos are maps, since a patch replaces a list whole. This way two people can each tick or add one, and both stay.
export interface Order {
  title: string;
  place: string;
  due: string;
  isUrgent: boolean;
  state: (typeof STATES)[number];
  /** The caption of each photo, by its id. */
  photos: Record<string, string>;
}

export interface Checklist {
  steps: Record<string, { text: string; isDone: boolean }>;
}

/** A tablet may create one, but not change it. So the first under an order's name stands, and the cluster refuses any other. */
export interface SignOff {
  tablet: string;
  timeMs: number;
}

/** An order, its checklist and its sign-off have the same name. */
export interface Schema {
  work_order: Order;
  checklist: Checklist;
  sign_off: SignOff;
  photo: never;
}

export interface Crew {
  tablet: string;
  device: Device;
  space: Space<Schema>;
  /** Shows the call's failure, if it has one. */
  attempt(call: Promise<unknown>): void;
}

export const CrewContext = createContext<Crew>(null as never);
export const useCrew = () => useContext(CrewContext);

/** The live object of this type and name. */
export function useNamed<Type extends keyof Schema>(type: Type, name: string): TableObject<Schema[Type]> | undefined {
  const [row] = useQuery<TableRow>(useCrew().space, `SELECT * FROM ${type} WHERE name = ?`, [name]).rows;
  return row && objectOf(row);
}

/** Any writer can have put anything in a field, so nothing is drawn but through this. */
export function text(value: unknown): string {
  return typeof value === "string" ? value : (JSON.stringify(value) ?? "");
}

export function timeOf(ms: unknown): string {
  if (typeof ms !== "number") return "an unknown time";
  return new Date(ms).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit" });
}
