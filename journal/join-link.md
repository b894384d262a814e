# Joining with one link

A newcomer had to paste an invite and a personal voucher, about 1,800 characters. [docs/joining.md](../docs/operating.md#inviting-contributors) has the commands.
The choices follow by reasoning, and only the chosen ones were built.

**The link has addresses and a pin,** 160 bits of a hash of the network id and the authority's certificate. The client fetches the invite
without verification, compares the pin, and fetches it again over verified TLS. The pin omits the replicas' URLs, so it survives a move.

**The sponsorship is one public voucher in the ledger.** A secret in the link would keep out those who only know the dashboard, but the dashboard must
show commands that work as pasted. As a voucher, it needs no new route, quota or rule for the books. The cost is that a network has one offer, and anyone can use it up.

**The hourly limit is in ledger time.** A limit in the leader's memory would restart at each election. But an idle ledger has no entries, so
its time would never reach the end of the hour. The leader now appends an entry at that moment.

**Sponsored accounts get every other call.** In one queue, 600 of them would leave 20 funded accounts about 3% of the turns. Ranked
last, they would never get a turn in a busy network. Spacing their ticket numbers does not help, because calls are drawn at random among the
first 256. With two queues, 600 sponsored and 20 funded accounts got 17 and 16 of 33 calls, and so did 20 and 600.
