# Twelve of 300,000 simulator seeds fail, none with a wrong verdict

Open, and not analysed. The seeds ran on 00c12bce: 170,000 plain from 401000000, 100,000 `--embedded` from 402000000, and 30,000 `--domains` from 403000000.
No embedded seed failed. Each replays only on that commit's code.

| Seeds | The checker's report |
|---|---|
| 401032234, 401036367, 401111995 | A client sent a packet again without a failure. Its verdict was right |
| 401097075, 401098194 | A re-sent TCP segment or RST timed out needlessly |
| `--domains` 403006116, 403013000, 403013225, 403015828, 403016724 | A packet timed out needlessly after 300 to 330 ms. A first guess: the allowances for stalls delay a domain's failover beyond `max_hold_ms` |
| `--domains` 403017534, 403017812 | A SYN and a deletion that their client re-sent timed out needlessly, after 42 and 57 ms |
