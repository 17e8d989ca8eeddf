# Why were large pages over TLS twice as dear as memcached's?

Pages of 50 hits of 20 KB, on one core, from a closed loop of twelve connections. The client checked each reply's length and end, and not its bytes. The machine had a load of 40 to 60 on 32 cores, so the servers took turns, three times. Figures are the server's processor time for a page, in µs.

| | tailblame | memcached 1.6.18 | Valkey 9.1 |
| --- | --- | --- | --- |
| As it was | 2,344 (1,683 to 2,752) | 1,056 | 1,849 |
| With BoringSSL | 1,232 (1,208 to 1,283) | 1,094 | |
| And with no fresh memory for a reply | **664** (659 to 675) | 1,176 | 1,926 |

**Java 17's AES-GCM** spent most of its time in GHASH. BoringSSL uses the processor's wide instructions. It serves only the pages' port. Links stay with Java: their bytes are few, and a fleet must go on accepting every certificate that it did. Apps that embed a server do not get the library.

**Fresh memory** was the surprise: 45% of the time. A loop made a second 2 MB chunk only for a reply that waited for misses. While a reply of hits waited to be sent, each later reply took new memory from the system, had it zeroed, and gave it back. That slowed the loop, so more replies waited. A large reply now gets another chunk too, and a loop may have twelve.

## What is still behind

Without TLS, 20 KB costs 1.06 to 1.3 times what it costs the other two. About half of that time is the copy out of the store. memcached has the kernel copy straight from its items, which it can pin. Our readers take no lock, and must check an entry after copying it.

In a loop that only copied, none of these beat one plain copy by more than the noise: pieces of 1 or 2 KB, touching each page or each line first, four streams of touches at once, and `-XX:UseAVX=2`.
