//! The `tallyport` command.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod accounts;
mod amend;
mod answer;
mod archive;
mod audit;
mod balance;
mod booked_dates;
mod caps;
mod clearing;
mod completions;
mod console;
mod credit;
mod deadline;
mod deploy;
mod dev;
mod ending;
mod equivocation;
mod filed;
mod fork;
mod gateway;
mod interrupt;
mod iso20022;
mod key;
mod layout;
mod logging;
mod lookup;
mod memory;
mod new_network;
mod opening_file;
mod outcome;
mod output;
mod payroll;
mod period;
mod positions;
mod programs;
mod question;
mod refusal;
mod replica;
mod request;
mod reservation;
mod restart;
mod returns;
mod searching;
mod session;
mod sightings;
mod statement;
mod status;
mod supervise;
mod undated;
mod upgrade;
mod verify;
mod version;
mod web;
mod webhook;

use std::{iter, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use futures::FutureExt;
use tallyport::private::{act_as_owner_of, keep_new_files_private};

use crate::answer::{Answer, Format, Verdict, note};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EPILOGUE: &str = "\
An account is COOP:MEMBER, such as 1:7. Start with `tallyport dev`.

Exit codes: 0 success, 1 a negative answer, 2 bad input (nothing changed), 3 unknown outcome.
After a 3, run the command again with the same key. A new key could pay twice.";

/// A sharded ledger whose transfers apply on all of their shards or on none
#[derive(Parser)]
#[command(name = "tallyport", version = version::text(), after_help = EPILOGUE)]
struct Cli {
    /// Print JSON, with amounts in minor units
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create or reopen a network on this machine, and run it until interrupted
    Dev(dev::Args),
    /// Show how every shard and replica is doing
    Status(status::Args),
    /// Move money, and wait for the certified outcome
    Transfer(request::TransferArgs),
    /// Pay a file of wages, all or none or line by line, and nobody twice however often it is run
    Payroll(Box<payroll::Args>),
    /// Pay a credit back, whole or in part, and never more than it brought
    Return(returns::Args),
    /// Hold money for a payee, accept or reject that, or see how it ended
    #[command(subcommand)]
    Reservation(reservation::Command),
    /// Send messages of ISO 20022 to a gateway, or get a statement or an IBAN
    #[command(subcommand)]
    Iso20022(iso20022::Command),
    /// Print a new key for `transfer --key`, or for a gateway's Idempotency-Key
    Key,
    /// Show an account's proved balance, now or at a date
    Balance(balance::Args),
    /// List a cooperative's accounts and their total, at one moment
    Accounts(accounts::Args),
    /// Show what cooperatives have paid each other in a period
    Positions(positions::Args),
    /// Show caps and headroom, or as the settlement agent lower a cap or record a settlement
    #[command(subcommand)]
    Caps(caps::Command),
    /// List a cooperative's or an account's debits and credits, proved to have no gap
    Statement(statement::Args),
    /// Write the proof of one credit, which shows no balance and no other payee
    ProveCredit(credit::Args),
    /// Open, block, freeze, unfreeze or close an account
    Account(request::AccountArgs),
    /// Ask for the outcome of an earlier request, without sending it
    Lookup(request::AgainArgs),
    /// Send an earlier request again; it never applies twice
    Retry(request::AgainArgs),
    /// Check a receipt or a proof of equivocation offline, with nothing but the manifest
    Verify(verify::Args),
    /// Prove from certified state that all the money is there
    Audit(audit::Args),
    /// Change a running network: admit or suspend a cooperative, replace keys, or issue money
    Amend(amend::Args),
    /// Verify, export or prune the archive, or bring replicas back from it
    #[command(subcommand)]
    Archive(archive::Command),
    /// Serve a cooperative's HTTP API
    Gateway(gateway::Args),
    /// Have a gateway post its cooperative's entries and notices to a URL
    #[command(subcommand)]
    Webhook(webhook::Command),
    /// Serve a web page that shows the network live
    Console(console::Args),
    /// Set up and maintain a network on the machines of several operators
    #[command(subcommand)]
    Deploy(deploy::Command),
    /// Run this machine's replicas, and start again any that ends
    Supervise(supervise::Args),
    /// Prepare a stopped folder that an earlier release wrote
    Upgrade(upgrade::Args),
    /// Run one replica
    Replica(replica::Args),
    /// Print a script that makes a shell complete these commands
    Completions(completions::Args),
}

fn main() -> ExitCode {
    version::introduce();
    let parsed = (Cli::command().try_get_matches())
        .and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, matches)));
    let (cli, matches) = match parsed {
        Ok(parsed) => parsed,
        Err(error) => return refusal::of_arguments(&Cli::command(), &error),
    };
    let format = if cli.json { Format::Json } else { Format::Text };
    if !matches!(&cli.command, Command::Deploy(command) if command.is_public()) {
        keep_new_files_private();
    }
    let is_request = match &cli.command {
        Command::Transfer(_)
        | Command::Return(_)
        | Command::Account(_)
        | Command::Lookup(_)
        | Command::Retry(_) => true,
        Command::Amend(args) => args.is_request(),
        Command::Reservation(command) => command.is_request(),
        _ => false,
    };
    let asks_one_thing =
        is_request || matches!(cli.command, Command::Balance(_) | Command::Status(_));
    let verb = matches.subcommand_name().unwrap_or_default();
    let is_named = is_request && refusal::names_a_request(verb, innermost(&matches));
    let refuse = |error| refusal::of_failure(error, is_named);
    if let Err(error) = enter_folder(&matches) {
        return refuse(error).print(format);
    }
    let matches = innermost(&matches);
    let answer = || run(cli.command, matches, format).unwrap_or_else(refuse);
    if asks_one_thing { deadline::watch(matches, format, answer) } else { answer() }.print(format)
}

fn run(command: Command, matches: &ArgMatches, format: Format) -> Result<Answer> {
    match command {
        Command::Dev(args) => block_on(dev::run(args, matches, format)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Transfer(args) => await_outcome(request::transfer(args)).map(Answer::of_sending),
        Command::Payroll(args) => await_outcome(payroll::run(*args)).map(Answer::of_sending),
        Command::Return(args) => await_outcome(returns::run(args)).map(Answer::of_sending),
        Command::Reservation(command) if command.is_request() => {
            await_outcome(reservation::run(command)).map(Answer::of_sending)
        }
        Command::Reservation(command) => block_on(reservation::run(command)),
        Command::Iso20022(command) => block_on(iso20022::run(command)),
        Command::Key => Ok(key::run()),
        Command::Balance(args) => block_on(balance::run(args)),
        Command::Accounts(args) => block_on(accounts::run(args)),
        Command::Positions(args) => block_on(positions::run(args)),
        Command::Caps(command) => block_on(caps::run(command)),
        Command::Statement(args) => block_on(statement::run(args)),
        Command::ProveCredit(args) => block_on(credit::run(args)),
        Command::Account(args) => await_outcome(request::account(args)).map(Answer::of_sending),
        Command::Lookup(args) => await_outcome(args.ask(lookup::run)),
        Command::Retry(args) => await_outcome(args.ask(request::retry)).map(Answer::of_sending),
        Command::Verify(args) => verify::run(&args),
        Command::Audit(args) => block_on(audit::run(args)),
        Command::Amend(args) if args.is_request() => {
            await_outcome(amend::run(args)).map(Answer::of_sending)
        }
        Command::Amend(args) => block_on(amend::run(args)),
        Command::Archive(command) => archive::run(command),
        Command::Gateway(args) => block_on(gateway::run(args, format)),
        Command::Webhook(command) => webhook::run(command),
        Command::Console(args) => block_on(console::run(args, format)),
        Command::Deploy(command) => deploy::run(command, matches, format),
        Command::Supervise(args) => block_on(supervise::run(args, format)),
        Command::Upgrade(args) => block_on(upgrade::run(args)),
        Command::Replica(args) => replica::run(&args),
        Command::Completions(args) => completions::run(&args, Cli::command()),
    }
}

/// Makes root the owner of the folder that the command names. No thread may have been started yet.
fn enter_folder(matches: &ArgMatches) -> Result<()> {
    let levels = iter::successors(Some(matches), |it| Some(it.subcommand()?.1));
    let mut named =
        levels.flat_map(|it| ["dir", replica::FOLDER].map(|id| it.try_get_one::<PathBuf>(id)));
    if let Some(folder) = named.find_map(|it| it.ok()?)
        && let Some(owner) = act_as_owner_of(folder)?
    {
        note(format!("Running as user {owner}, who owns {}, and not as root.", folder.display()));
    }
    Ok(())
}

/// The flags of the command that is to run, however deep it is.
fn innermost(matches: &ArgMatches) -> &ArgMatches {
    matches.subcommand().map_or(matches, |(_, inner)| innermost(inner))
}

fn block_on(command: impl Future<Output = Result<Answer>>) -> Result<Answer> {
    await_outcome(deadline::cut_short(command.boxed_local()))
}

/// The same for a command about a request, which meets its deadline itself, and says how to ask again.
fn await_outcome(command: impl Future<Output = Result<Answer>>) -> Result<Answer> {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        // The input is not at fault, and an earlier call may have sent its request.
        Err(error) => return Ok(Answer::error(Verdict::Unknown, error)),
    };
    // Boxed, so that the runtime is not compiled again for each command.
    let answer = runtime.block_on(command.boxed_local());
    // The answer must not wait for abandoned work, such as a name that will not resolve.
    runtime.shutdown_background();
    answer
}
