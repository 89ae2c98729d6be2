#!/usr/bin/env bash
# Prints what a calm network answers at the edges of caps, names and searches, for a reader to hold against the manual. Run it in an empty folder.
T=$TALLYPORT_BIN/tallyport
start() {
  : > dev.log
  $T dev --shards 2 --cooperatives 4 --currency EUR --gateways 1,2,3 "$@" > dev.log 2>&1 &
  until grep -q ready dev.log; do sleep .3; done
}
t() { echo "> $*" | cut -c1-170; $T "$@" 2>&1 | cut -c1-260 | head -"${LINES_SHOWN:-6}"; echo "  exit ${PIPESTATUS[0]}"; }
g() { curl -s "$(cat tallyport-dev/gateways/$1/url)$2" --oauth2-bearer "$(cat tallyport-dev/gateways/$1/spend.token)" "${@:3}"; echo; }
post() {
  echo "> $2 $3" | cut -c1-200
  g "$1" "$2" -H "Idempotency-Key: ${KEY:-$($T key)}" -d "$3" | grep -oE '"(status|code|detail|account_at_fault|names_sent)":("[^"]*"|\w+)' | cut -c1-170 | xargs -d'\n'
}
legs() { echo '"debits":[{"account":"'$1'","amount":'$3'}],"credits":[{"account":"'$2'","amount":'$3'}]'; }
start
for it in 1 2; do $T amend names $it > /dev/null; done
t amend limits 1 --max-payment 1.00 --net-debit-cap 50.00
post 1 /v1/transfers '{"debits":[{"account":"1:1","amount":160}],"credits":[{"account":"2:1","amount":80},{"account":"2:01","amount":80}]}'
post 1 /v1/transfers '{"debits":[{"account":"1:1","amount":80},{"account":"1:2","amount":80}],"credits":[{"account":"2:1","amount":160}]}'
post 1 /v1/transfers '{"debits":[{"account":"1:1","amount":600}],"credits":[{"account":"1:2","amount":500},{"account":"3:1","amount":100}]}'
t transfer --from 1:1=5.00 --from 2:1=5.00 --to 1:2=5.00 --to 3:1=5.00
t transfer --from 2:1=5.00 --from 1:1=1.00 --to 3:1=6.00
t transfer --from 2:1=5.00 --from 1:1=1.01 --to 3:1=6.01
printf 'from,to,amount\n1:9,2:1,100\n1:9,2:2,101\n1:9,1:3,900\n1:9,2:1,100\n1:9,3:1,50\n' > wages.csv
wages=(payroll wages.csv --employer 1:9 --date "$(date -u +%F)" --expect-total "12.51 EUR")
LINES_SHOWN=12 t "${wages[@]}" --name whole
LINES_SHOWN=12 t "${wages[@]}" --name lines --line-by-line
t amend limits 1 --max-payment none
t amend move 1 --to 0
LINES_SHOWN=12 t "${wages[@]}" --name lines --line-by-line
LINES_SHOWN=12 t "${wages[@]}" --name lines --line-by-line --retry-declined
t "${wages[@]}" --name lines --line-by-line --retry-declined
t statement 1:9
g 1 /v1/caps
t amend issue 1:7=500.00
t amend redeem 1:7=400.00
g 1 /v1/caps
for it in 1 2 3; do t caps settle 3 --number $it --paid-in 90071992547409.91; done
t caps lower 3 --net-debit-cap 90071992547409.91
g 3 /v1/caps
t caps settle 1 --number 1 --paid-in 0
t caps settle 1 --number 0 --paid-in 1
t caps settle 1 --number 7 --paid-in 1
t caps settle 9 --number 1 --paid-in 1
t caps lower 1 --net-debit-cap 900.00
t caps show 1 --as 2
t amend suspend 1
t caps lower 1 --net-debit-cap 40.00
t amend reinstate 1
cp tallyport-dev/agent.key old.key
t amend agent
mkdir agent; cp tallyport-dev/network.toml agent; cp old.key agent/agent.key
t caps lower 1 --net-debit-cap none --dir agent --timeout 4
cp tallyport-dev/agent.key agent
t caps show --dir agent
t balance 1:1 --dir agent --timeout 3
long=$(printf '𝄞%.0s' {1..140})
for name in "$long" "x$long" "" " " '=Zqxname()' 'Zqxname\u0000\u001b[2J\n<a>&\"' '\ud800'; do
  post 1 /v1/transfers '{'"$(legs 1:1 2:77 1)"',"end_to_end":"n","payer_name":"'"$name"'","payee_name":"'"$name"'"}'
done
post 1 /v1/transfers '{'"$(legs 1:1 2:77 1)"',"payee_name":"Zqxname only"}'
post 1 /v1/reservations '{'"$(legs 1:1 2:77 1)"',"expires_in_s":5,"payee_name":"Zqxname"}'
t transfer --from 1:1=0.01 --to 2:77=0.01 --payer-name "Zqxname command" --timeout 0.001
t transfer --from 1:1=0.01 --to 2:77=0.01 --payer-name "Zqxname command"
g 2 '/v1/accounts/2:77/statement.csv?party_names=true' | cat -v | rev | cut -c1-70 | rev
g 2 "/v1/accounts/2:77/statement.xml?from_ms=0&before_ms=$(date +%s)999" | tee it.xml | grep -aoE '<Nm>.{0,50}' | cat -v | cut -c1-80
python3 -c 'import xml.dom.minidom as it; it.parse("it.xml")'
$T statement 2:77 | cat -v | rev | cut -c1-110 | rev
g 2 '/v1/feed?after=0' -m 2 | grep -c Zqxname
mv tallyport-dev/cooperatives/2.names away; sleep 3
g 2 '/v1/statement?end_to_end=n&order=newest&limit=1'
mv away tallyport-dev/cooperatives/2.names; sleep 3
g 2 '/v1/statement?end_to_end=n&order=newest&limit=1'
for it in end_to_end= end_to_end=N 'end_to_end=n&return_of=1' 'return_of=1.01a2ff24-8fa4-7411-846a-a7f2ee90eed3' order=oldest 'order=newest&until=0' \
  'order=newest&until=99999&limit=1' 'order=newest&after=99999' "end_to_end=$long"; do echo "> $it" | cut -c1-70; g 2 "/v1/statement?$it" | cut -c1-250; done
t caps show
sleep 16
LINES_SHOWN=14 t archive export --balances-only --live --out closing
echo "names on disks:"; grep -rla Zqxname tallyport-dev closing dev.log
kill %1; wait; mv tallyport-dev earlier
start --opening-csv closing/closing.csv
t caps show
t caps settle 3 --number 3 --paid-out 1.00
t audit
grep -l panicked -r earlier tallyport-dev dev.log
kill %%; wait
