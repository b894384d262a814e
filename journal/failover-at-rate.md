# Failover at the target's pace

Two runs on real processes and three cores: 98,000 parameters, steps of 0.5 s, turns of 20 s with derived parameters, five replicas and three validators in
sites 70 to 150 ms apart, 12 contributors with home links, 2,000 waiting clients, 10% cheating and 5% vanishing. A killed replica or validator returns after 20 s, and a
site or a contributor after 35 s. Cells are the longest gap between versions that overlaps the fault, in seconds. The median gap was 3.9 s in both, and no promise was broken.

| Fault | ff3cecd3, seed 4 | 7f06a9d3, seed 5 | Target |
|---|---|---|---|
| The leader is killed | 11.0 | 8.0; 9.0 | 15 |
| The same, 1 s after all clients reconnect | 11.1 | | 15 |
| Each validator is killed | 10.3; 9.1; 8.4 | 7.9; 7.0; 4.7 | 15 |
| Each site is paused | 15.1; 6.2; 8.8 | 8.3; 9.4; 7.7 | 30 |
| A site is killed | 9.4 | | 30 |
| A site without the leader is paused, 1 s after all clients reconnect | | 10.8 | 30 |
| Four of the 12 contributors are killed together | 11.0 | **19.8** | No more than those |

The killed contributors included two members, and then one. The gap of 19.8 s exceeds the leader's limit but not a site's, and was not analyzed.
Other fault tests shared the cores during part of the second run. With the paused site, the last waiting client reconnected after 40 s, and otherwise after 10 s.
The only honest turns that expired were those three. Losing the leader's site during a reconnect was not run.
