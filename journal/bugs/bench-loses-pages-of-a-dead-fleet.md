# `bench` counted no page while every server was down

Found in [a run of `power-cuts.yaml` on twelve machines](../disks-at-scale.md#power-cutsyaml), which scored 0.87% slow pages and truly had 8.7%. One window had no page at all.

On several machines, each one plays every event, and sends the pages that fall to its own servers. A machine takes a restarted server out of rotation, and puts it back once its `/ready` passes. The event had no `for`, so each machine asked at once, and the other machines' old processes still said yes.
Every machine thus held that its own server was down and all the others up. It left its pages to the others, which had done the same.

A machine now asks no sooner than 1 s after the event began. `DeploysTest` shows that. With three servers on three loopback addresses, all killed at once, the run had eight seconds with no page and scored 0%. It now counts about 250 pages in each of those seconds, and scores 38.8%.

Machines still learn that a server is back up to 0.1 s apart, so a few pages may be lost or sent twice then.
