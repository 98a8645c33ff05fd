//! `instep watch`: prints the API's event stream, and resumes it whenever the host changes.

use std::io::{BufRead, BufReader};

use anyhow::Result;
use clap::Args;
use serde_json::Value;

use super::{Action, Space};
use crate::{
    output::{Format, note, plain, print},
    signals::Meaning,
};

#[derive(Args)]
pub struct Watch {
    /// Show only changes to objects of this type
    #[arg(long = "type", short, value_name = "TYPE")]
    ty: Option<String>,
}

impl Action for Watch {
    const SIGNAL: Meaning = Meaning::Stop;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let mut after: Option<String> = None;
        loop {
            let is_first = after.is_none();
            let stream = space.client.open(space.get("/events").query_if("after", after.as_ref()))?;
            let mut id = None;
            for line in BufReader::new(stream).lines().map_while(Result::ok) {
                if let Some(text) = line.strip_prefix("id: ") {
                    id = Some(text.to_owned());
                }
                // A line that is cut short does not parse, and comes again after resuming.
                let Some(event) = line.strip_prefix("data: ").and_then(|data| data.parse::<Value>().ok()) else {
                    continue;
                };
                after = id.take();
                match event["event"].as_str().unwrap_or_default() {
                    "ready" if is_first => note("watching"),
                    "ready" => {}
                    name if name != "missed" && self.ty.as_deref().is_some_and(|ty| event["type"] != ty) => {}
                    _ if format.json => print(event)?,
                    name => print(describe(name, &event))?,
                }
            }
        }
    }
}

fn describe(name: &str, event: &Value) -> String {
    let text = |value: &Value| plain(value.as_str().unwrap_or_default()).into_owned();
    match name {
        "changed" => {
            let objects = event["objects"].as_array().into_iter().flatten();
            objects.map(|id| format!("changed   {}  {}", text(id), text(&event["type"]))).collect::<Vec<_>>().join("\n")
        }
        "saved" => format!("saved     {}  {}", text(&event["object"]), text(&event["change"])),
        "refused" => {
            format!("refused   {}  {}  {}", text(&event["object"]), text(&event["change"]), text(&event["reason"]))
        }
        "dropped" => format!("dropped   {}  {}", text(&event["object"]), text(&event["change"])),
        "proposals" => "shared    work has come or gone; `instep proposals` lists it".into(),
        "progress" => format!("fetched   {} objects, {} pending", event["done"], event["pending"]),
        "connected" if event["connected"] == true => "connected".into(),
        "connected" => "not connected".into(),
        "in_step" if event["in_step"] == true => "in step".into(),
        "in_step" => "not in step".into(),
        "access_ended" => format!("shut out  {}", text(&event["cause"])),
        "access_restored" => "let in again".into(),
        "missed" => "missed    some events, perhaps; `instep ls` shows the current state".into(),
        _ => event.to_string(),
    }
}
