# Does the new peers' path hold at a thousand servers, and in `worst-friday`?

One machine of 32 cores holds about a hundred servers, and [cannot carry `worst-friday.yaml`](large-failures-at-scale.md#one-machine). Each question was written down before its runs.

1. Before any change: on forty machines of 8 cores, what does the loop that holds the links to peers spend its time on while a zone is away, and what does a returning server still compile?
2. What does each of 1,000 servers cost at rest, under 1,000 drops a second, and after a zone has been cut off? Does `thousand-zones.yaml` keep its goal? What does 0.9.0 cost on the same machines?
3. Does `worst-friday.yaml` hold on forty machines of 8 cores, beside 0.9.0 on the same machines? Where does its time go now?
4. How long does a whole fleet take from a reboot to its first page?
5. What breaks next, with more servers or more drops?
