//! A machine that has seen nothing of a shard would accept any old block from a liar.

use std::fs;

use tallyport_lab::liars::Lie;
use tallyport_protocol::AccountId;

use crate::arena::{Arena, payment};

/// A new client asks a liar first two times in seven.
const CLIENTS: usize = 30;

#[tokio::test]
async fn liars_with_an_old_block_cannot_get_a_copy_of_a_payroll_paid() {
    let arena = Arena::with_lies(&[Lie::StaleBalances, Lie::StallFeeds]).await;
    let ([payer, payee], client) = ([0, 1].map(|it| AccountId::new(0, it)), arena.client());
    client.submit(client.sign(payment(payer, [payee])).unwrap()).await.unwrap();
    for _ in 0..CLIENTS {
        let client = arena.client();
        client.balance(payer).await.unwrap();
        client.statement(payer.cooperative, 0).await.unwrap();
    }

    let date = jiff::Timestamp::now();
    let pay = async |file: &str, more: &str, total: &str| {
        fs::write(arena.path(file), format!("from,to,amount\n0:1,2:1,100\n{more}")).unwrap();
        let flags = format!("--employer 0:1 --name may --date {date} --expect-total {total}");
        let output = arena.command(&format!("payroll --dir net {file} {flags}")).await;
        fs::remove_dir_all(arena.folder().client_path()).unwrap();
        output
    };
    assert!(pay("pay.csv", "", "1").await.status.success());
    for _ in 0..CLIENTS {
        let output = pay("copy.csv", "0:1,2:2,20\n", "1.20").await;
        assert!(String::from_utf8_lossy(&output.stderr).contains("was edited"), "{output:?}");
    }
    assert!(arena.has_told(&[Lie::StaleBalances]));
}
