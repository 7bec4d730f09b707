# Estimating the time left

`status` gives a time left, and a person decides by it whether to wait. It extrapolates how fast the count of
clusters that are down, or short of voters, has fallen in the last 15 s. Working it out from the queues would need
the scheduler's rate and the steps that each cluster still has, and the operator knows neither in advance.

Each way was run once on real processes: 16 clusters of 3 lose their majority with a zone, in the reference world
at 1 call a second. The status was read about every 2 s, so the actual figures are good to about that.

| Rate measured from | Goal | Seconds after the fault | Estimate | Actual |
| --- | --- | --- | --- | --- |
| The peak | writable | 9, 11, 14, 16 | 51, 41, 20, 8 | 16, 14, 11, 9 |
| The peak | full size | 22, 25, 27, 29 | 225, 105, 65, 25 | 20, 17, 15, 13 |
| The first drop | writable | 7, 9, 11, 13, 15 | 4, 36, 31, 19, 10 | 19, 17, 15, 13, 11 |
| The first drop | full size | 26, 29, 31, 33 | 16, 7, 8, 5 | 18, 15, 13, 11 |

The first guess was that the time spent at the peak says how slow things are. It does not. Recoveries overlap, so
that time is the latency of one, and dividing by it made the estimate eleven times too long just when a person
first looks. From the first drop the error is mostly within a factor of two.

The 4 s came from two clusters that finished almost together. So an estimate now also needs 3 s of history after
the first drop; that change was not measured again. With less, or after 15 s with no drop, the status says that
there is too little progress to judge by.
