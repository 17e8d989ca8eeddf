# Telling the person on call the truth

## The problem

Release 0.4.0 was right about slowdowns and wrong about everything worse. `FleetStatusTest` runs real engines and a real controller in
virtual time, with three servers and 300 pages a second. All twelve of its cases fail on 0.4.0's jars, which said:

| case | 0.4.0 |
| --- | --- |
| Both backends answer 503 at once | "p99 1ms, within the goal; 299 pages/s, 182 failing" |
| No server is heard, or none has pages | "p99 0ms, within the goal" |
| One backend answers 503 at once | It has 0% of the blame. |
| A server is killed and returns under a new name | 398 pages a second |
| A server is paused, and its pages go elsewhere | 397 pages a second |

## Where a failed page ranks

A backend that fails at once is the fastest of its page, so ranking by latency blames the healthy one beside it.

| option | verdict |
| --- | --- |
| A second table of failures, beside the latencies | Not built. The p99, the blame, the allocator and every `histogram_quantile` would each have to remember it. |
| Record the page at its deadline, as the lab's scores do | Not built. A deadline may be under the goal, and the page could not be told from a slow one. |
| Give failed pages the last latency bucket | Kept. Every reader ranks them above all served pages with no change, 0.4.0's controllers too. |

The price is that the p99 of a failing fleet reads as over 15 s in the metrics. `status` and the dashboard say that pages fail instead.
A lookup that its own server shed, or left under half its deadline, is blamed outside the cache. That does not catch everything: with the
machine's load average over 200, cold servers had lookups time out on four healthy backends for some seconds. So the notice says only that lookups time out.

## A guess is for the allocator, not for people

The 398 came from standing in for silent servers: the merger assumes that they serve what they last did. That is right when reports are lost,
and wrong when the server is dead, and a controller cannot tell which. So people are shown only what was heard, with the names of the rest.
The allocator keeps its guess, but a server that appears after another fell silent is taken to replace it.

One round has three pages in the p99 band at this rate, so blame jumped between 0 and 100%, and the allocator's reasons quoted a second, smoothed
figure. Reasons no longer give one, and all shown figures cover five seconds, as the score does. The cost is that an alarm takes five seconds to reach
its true size. The log waits that long, which also keeps a controller's first second of hearing nobody out of it.

## One list of notices

`status`, the log and the dashboard print the same `Notice` list, so they cannot disagree. A new `Counter` or `Condition` shows in all of them
and in the metrics with no further code. A counter goes on the timeline unless it is listed as routine. That default was noisy twice within the hour, for spot
checks and for spares, but a noisy line gets mended and a missing one does not.

## Wrong guesses

- "More space helps" was first the allocator's ratio of fetches at twice the space. For a backend that hit 100% it said "yes, -100%", a ratio of two
  rounding errors. It must now save one lookup in a thousand.
- The outage test first required that the healthy backend's share not rise. It rose from 72% to 80%, but to 84% in a twin fleet with no outage, because
  shares were still settling. Once they have settled, the share must not rise at all; before that, not past the twin's.

## The dashboard

| need | choice, and what it replaced |
| --- | --- |
| A goal that is readable beside a spike | A logarithmic axis. Clipping would hide how bad the spike was. |
| Text stays selected, and keys keep their focus | Rows are updated in place, and selected text is held, with a note that says so. Tables used to be rebuilt each second. |
| A pick among 20 | Rows stay in order of name. Sorted by blame, they moved from under the pointer. The pick is in a header that stays in view. |
| Gaps | A page that missed frames asks for the whole history. What nobody has is shaded, and no line crosses it. |
| A link to the leader | The leader's address travels in its directives and servers' echoes. Probing the fleet file's controllers needs no new field, but fails with any `--http`, and controllers need not reach each other. |

Its tests drive Chromium through Playwright. The earlier ones read a dump of the page, so they could not click, scroll or go offline.
