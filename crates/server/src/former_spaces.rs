//! Asks the present owners of the spaces that have left this node whether they have them, so that it can drop its old copies.

use std::time::Duration;

use instep_net::Client;
use instep_node::{AdminReply, AdminRequest, OwnersWord};
use instep_survey::{Answer, Survey, ask};

use crate::inbox::Lane;
use crate::links::Inboxes;
use crate::{saving, serving};

const PAUSE: Duration = Duration::from_secs(15);

/// Runs until the node stops. The `client` has its key. A node without such copies asks nobody.
pub(crate) async fn keep_asking(client: Client, inboxes: Inboxes) {
    loop {
        tokio::time::sleep(PAUSE).await;
        let (tell, told) = tokio::sync::oneshot::channel();
        let look = serving::Input::Inspect(Box::new(move |node| drop(tell.send(node.saver.owners_to_ask()))));
        inboxes.serving.post(Lane::Devices, look);
        let survey = Survey::take_of(&client, told.await.unwrap_or_default()).await;
        let mut words = Vec::new();
        for (node, answer) in survey.nodes.into_values() {
            if let Ok(Answer { status, spaces }) = answer
                && let Ok(AdminReply::PastLosses(past_losses)) = ask(&client, &node, &AdminRequest::PastLosses).await
            {
                words.push(OwnersWord { status, spaces, past_losses });
            }
        }
        if !words.is_empty() {
            inboxes.saving.post(Lane::Devices, saving::Input::OwnersWords(words));
        }
    }
}
