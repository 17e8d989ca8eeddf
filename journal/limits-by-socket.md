# What should the limits on clients count?

## The problem

The limits counted connections, and an HTTP/2 stream was one. They did not count decoders, and they treated a client with no secret as an app. So [a stranger could end a server](bugs/unfinished-headers-end-server.md) or [hang it](bugs/unfinished-streams-hang-server.md), and [one job could close other apps](bugs/http2-burst-closes-other-clients.md).

## Choices

These were reasoned, and only two rejected options were built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who pays for a stream? | Its socket, which is also what is closed. | Closing streams frees a few KB at a time, and hides the client that holds the most. |
| When does a socket start no more streams? | When its replies take 128MB, which is two thirds of the limit. | When 8MB of its replies are unread, as in a pipeline. That was built first. But a client that awaits every head before it reads a body, as `Promise.all` of `fetch` does, then lost 78 of 120 pages. |
| Which stranger is closed? | The one that has held memory for longest. | The largest, which may be an app whose `AUTH` came with a long pipeline. |
| When does `AUTH` run? | As it is read. | In its turn, like a page. That was built first, and 400 of 1,000 apps that reconnected together were closed as strangers while they waited. |
| Is the strangers' budget shared? | Each loop has 8MB, so it needs no lock, and a close is immediate. | One budget. A loop could read faster than another closes. |
| What if strangers hold every connection? | The oldest gives way. | Refusing the newcomer, as before, lets a stranger keep every app out. |
| How is a stranger's work bounded? | 16 requests, and its HTTP is decoded 512 bytes at a time. | Closing at the first 401. A proxy may share a connection among clients. Closing alone does not stop Netty from decoding the 5,000 streams of one read. |

## What is not counted

An HTTP/2 frame that has partly arrived from a client that has the secret, which is up to 36 KB with its headers, and the buffers of TLS. `max_connections` bounds both.

Nothing limits how fast strangers connect. Under one such flood on four shared cores, an app's connection got 53 pages where it would have had 579. None failed. With 0.9.0 it got 68, and 17 more failed.

## Several large bursts

An independent, model-run test had 2 to 8 HTTP/2 connections ask at once for 240 to 360 MB. Each may hold 128MB, so two pass the server's 192MB, and the largest is closed. Three runs cut 359, 425 and 1,000 of 4,000 pages, against 556, 221 and 188 in 0.9.0. No page was wrong. This is open.
