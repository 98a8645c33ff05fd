//! Writing a pack as a draft, and giving it its name once it has been checked.

use std::sync::Arc;

use instep_disk::{File, PAGE_BYTES};
use instep_rules::{Listing, Reliance};

use super::{CHECK_BYTES, Contents, Pack, Shelf, TRAILER_BYTES, block::BlockWriter, footer::BlockIndex};
use crate::{
    Offset, Result,
    log::{
        HEADER_BYTES, STRIPE_BYTES,
        names::{DRAFT, PackName},
        parity,
    },
    table::seal,
};

/// A draft is fsynced after so many stripes, so that the log's own fsyncs never wait behind much of it.
const SYNCED_STRIPES: u64 = 4;

/// The file of a pack that has no name yet. Dropping it deletes that.
pub struct Draft {
    shelf: Arc<Shelf>,
    file: Arc<dyn File>,
}

impl Draft {
    fn path(shelf: &Shelf) -> String {
        format!("{}/{DRAFT}", shelf.dir)
    }
}

impl Drop for Draft {
    /// If this fails, the next draft or the next opening does it.
    fn drop(&mut self) {
        self.shelf.disk.remove(&Self::path(&self.shelf)).ok();
    }
}

pub struct PackWriter {
    draft: Draft,
    name: PackName,
    salt: u64,
    block_bytes: usize,
    block: BlockWriter,
    index: BlockIndex,
    contents: Contents,
    live_bytes: u64,
    /// How many stripes have been written, the bytes that follow them, and their parity.
    stripes: u64,
    unwritten: Vec<u8>,
    parity: Vec<u8>,
}

/// A pack that is written, and can be read.
pub struct Written {
    draft: Draft,
    pub pack: Arc<Pack>,
}

impl PackWriter {
    /// Begins the pack of this name, whose reliance grows with what it omits. A block takes about `block_bytes` of the log.
    pub fn new(shelf: Arc<Shelf>, name: PackName, block_bytes: usize) -> Result<Self> {
        let (salt, origin) = (shelf.salt_of(&name), name.origin());
        let (block, index) = (BlockWriter::new(name.range.start, origin), BlockIndex::new(name.range.start));
        let draft = Draft { file: shelf.disk.create(&Draft::path(&shelf))?, shelf };
        let (contents, unwritten, parity) = Default::default();
        Ok(Self {
            draft,
            name,
            salt,
            block_bytes,
            block,
            index,
            contents,
            live_bytes: 0,
            stripes: 0,
            unwritten,
            parity,
        })
    }

    /// Notes a deletion under which a record is omitted.
    pub fn rely_on(&mut self, deletion: Listing) {
        self.name.reliance = self.name.reliance.max(Reliance::on(deletion));
        self.contents.deletions.insert(deletion.start);
    }

    /// Notes the deletions of a pack that this one replaces.
    pub fn rely_as(&mut self, earlier: &Pack) -> Result<()> {
        self.name.reliance = self.name.reliance.max(earlier.name.reliance);
        self.contents.deletions.extend(earlier.contents()?.deletions);
        Ok(())
    }

    /// Adds the next live record.
    pub fn push(&mut self, offset: Offset, body: &[u8]) -> Result<()> {
        if self.block.live_bytes() >= self.block_bytes {
            self.finish_block(self.block.end())?;
        }
        self.block.push(offset, body);
        self.live_bytes += (HEADER_BYTES + body.len()) as u64;
        // A note belongs to no type.
        self.contents.count(body).ok();
        Ok(())
    }

    fn len(&self) -> u64 {
        self.stripes * STRIPE_BYTES + self.unwritten.len() as u64
    }

    fn finish_block(&mut self, end: Offset) -> Result<()> {
        let (start, seed) = (self.unwritten.len(), self.salt ^ self.len());
        self.block.finish(end, &mut self.unwritten);
        seal(&mut self.unwritten, start, seed);
        self.index.push(end, self.len());
        while self.unwritten.len() as u64 >= STRIPE_BYTES {
            self.write_stripe()?;
        }
        Ok(())
    }

    fn write_stripe(&mut self) -> Result<()> {
        let stripe = &self.unwritten[..self.unwritten.len().min(STRIPE_BYTES as usize)];
        self.parity.extend(parity::encode(self.salt, self.stripes, stripe)?);
        self.draft.file.write_at(self.stripes * STRIPE_BYTES, stripe)?;
        self.unwritten.drain(..stripe.len());
        self.stripes += 1;
        Ok(if self.stripes.is_multiple_of(SYNCED_STRIPES) { self.draft.file.sync() } else { Ok(()) }?)
    }

    /// Writes the rest.
    pub fn finish(mut self) -> Result<Written> {
        self.finish_block(self.name.range.end)?;
        let (blocks_end, start) = (self.len(), self.unwritten.len());
        self.index.encode(&mut self.unwritten);
        self.contents.encode(&mut self.unwritten);
        // A later format may have more here, and tell its packs from these by that.
        self.unwritten.push(0);
        // So no page has both data and the parity that would mend it.
        let len = (self.len() + CHECK_BYTES + TRAILER_BYTES).next_multiple_of(PAGE_BYTES);
        self.unwritten.resize((len - CHECK_BYTES - TRAILER_BYTES - self.stripes * STRIPE_BYTES) as usize, 0);
        seal(&mut self.unwritten, start, self.salt ^ blocks_end);
        let start = self.unwritten.len();
        self.unwritten.extend([blocks_end, self.live_bytes].map(u64::to_le_bytes).as_flattened());
        seal(&mut self.unwritten, start, self.draft.shelf.trailer_seed(&self.name));
        while !self.unwritten.is_empty() {
            self.write_stripe()?;
        }
        self.draft.file.write_at(len, &self.parity)?;
        Ok(Written { pack: Pack::in_file(self.draft.shelf.clone(), DRAFT.into(), self.name), draft: self.draft })
    }
}

impl Written {
    /// Makes it durable, and then its name.
    pub fn keep(self) -> Result<Arc<Pack>> {
        let (shelf, name) = (&self.draft.shelf, &self.pack.name);
        self.pack.forget();
        self.draft.file.sync()?;
        let path = format!("{}/{name}", shelf.dir);
        shelf.disk.rename(&Draft::path(shelf), &path)?;
        // The next try may choose another range.
        shelf.disk.sync_dir(&shelf.dir).inspect_err(|_| drop(shelf.disk.remove(&path)))?;
        let pack = Pack::new(shelf.clone(), name.clone());
        pack.live_bytes.get_or_init(|| self.pack.live_bytes().unwrap_or(0));
        Ok(pack)
    }
}
