# Hedging in the Python client

With one of 3 nodes paused, 30 of 1,200 queries took over 200 ms with the 0.2.0 client in each of three runs, and none with
probes (slowest: 70 ms; no injected link delay). The first design hedged after 1.25 times the recent 90th percentile. It was
dropped unmeasured, because at a median of 111 ms the second attempt cannot finish by 200 ms.
