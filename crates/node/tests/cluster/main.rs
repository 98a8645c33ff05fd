//! Whole clusters in memory, on simulated disks and in virtual time.

mod answers;
mod audit;
mod batches;
mod client;
mod copying;
mod damage;
mod formats;
mod going_on;
mod health;
mod holes;
mod large;
mod load;
mod maps;
mod misreads;
mod network;
mod parity;
mod pledges;
mod recovery;
mod refill;
mod replays;
mod salvage;
mod saving;
mod shuffled;
mod single_files;
mod streams;
mod twins;
