//! What a client does about amendments, beyond learning them.
//!
//! It learns them without asking: it opens each link with its epoch, and the replica sends what it lacks
//! ahead of any proof.

use std::sync::Arc;

use tallyport_net::{Credentials, Rights};
use tallyport_protocol::{CooperativeId, Request, ShardId, Signature, Step, wire::ToReplica};

use crate::Client;

impl Client {
    /// Hands a motion to each replica of a shard, once. Their [status](Self::status) shows whether it took.
    pub fn offer_step(&self, shard: ShardId, step: &Step) {
        self.start(|core, _| core.tell_shard(shard, &ToReplica::Step(step.clone().into())));
    }

    /// How often a replica has hung up on its keys. One of them may have been replaced, which no link can tell it then.
    pub fn refusals(&self) -> u64 {
        self.pass.as_ref().map_or(0, |it| it.refusals())
    }

    /// The keys that it has, even those that have been replaced.
    pub fn credentials(&self) -> Credentials {
        Credentials::clone(&self.secrets.read().expect("no holder panics"))
    }

    /// Whom it acts for.
    pub fn rights(&self) -> Rights {
        Rights::clone(&self.rights)
    }

    /// A cooperative's consent to another's request, by its present key.
    pub fn cosign(&self, payer: CooperativeId, request: &Request) -> Option<Signature> {
        let secrets = self.secrets.read().expect("no holder panics");
        let key = secrets
            .cooperatives
            .get(&payer)
            .filter(|_| self.rights.cooperatives.contains(&payer))?;
        Some(key.sign(&request.digest(&self.network)))
    }

    /// Signs and dials with these keys from now on. They must be for the same [rights](Self::rights).
    /// A cooperative's key that has been replaced would close every link, so it opens none while the others are sound.
    pub fn replace_keys(&self, credentials: Credentials) {
        assert_eq!(credentials.rights(), self.rights(), "the keys are those of others");
        let mut present = credentials.clone();
        (present.cooperatives).retain(|&id, key| {
            self.network.signing_key(id).is_some_and(|it| *it.1 == key.public())
        });
        let present = if present.check(&self.network).is_ok() { &present } else { &credentials };
        self.pass.iter().for_each(|pass| pass.renew(present));
        let credentials = Arc::new(credentials);
        self.start(|core, now| core.replace_keys(now, credentials.clone()));
        *self.secrets.write().expect("no holder panics") = credentials;
    }
}
