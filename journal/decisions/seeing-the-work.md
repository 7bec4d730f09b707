# Seeing copies, calls and usage

A trial as a hosting company found three blind spots. A throttled copy of 240 MiB showed only as `joining`, while `status`
said "full size in about 2s" with a minute to go. Two noisy tenants doubled a quiet one's p99, and nothing named them.
And counting a tenant's requests meant scraping 1,650 series from each of 12,000 members.

## How the figures travel

| way | what it costs | verdict |
| --- | --- | --- |
| In the agents' reports | A busy member's tally changes in every report, and is several times the size of all else that does. It would be sent to three operators twice a second, and in the burst after a zone's death | Not built |
| Operators scrape the members | 12,000 connections from each operator. Connections to members were already half of an operator's memory when they were kept open | Not built |
| **Operators ask the agents** | 600 calls every 15 s, on lines that are open anyway. The operator chooses when, so it waits while it recovers clusters | Built |

A member adds its tally to the stream that its agent already follows, only on the regular beat and only if it has changed.
So an idle member sends nothing more, and neither does the news of an election. A call pays three readings of the clock and
one lock, which is 120 ns (`BenchmarkACall`, on a loaded host).

The test at size was `sim model`, with 4,000 clusters on 624 machines and every member made to look busy. In a profile of
100 s, in which some commands were run too, the meter took 2.1 of an operator's 34 core-seconds, and held 32 of its
127 MB of live heap. Most of that memory is three histograms of 32 buckets for each of 12,000 members. Keeping them packed
would be the next saving. The model could not start on two cores: its handshakes never ended, so it was run on six.

In that run, `top` and `usage` were called in the middle of a zone's recovery, and each asked every agent again. Now `top` and
the copies in `status` ask nobody while hot recoveries are under way, and `usage` waits for them. That was not timed again.

## Splitting a write's time

Following each write from member to member would cost every call. Two cheaper ways were considered.

The first was to charge a write for the time that its member's disk was busy while it waited. That adds up exactly, but it
misleads: under any steady load the disk is always busy, so a cluster whose peers are 50 ms away would blame its disk. It
also fails for a call at a follower, which never waits for its own mirror but does wait for the leader's.

So the split is made for the whole cluster. Every write waits for the leader's save, so the mean of those saves, weighted by their
entries, stands for `disk`, and their further wait for `mirror`. A save that follows another at once is charged half of that
one too. The queue is timed for each call, and `peers` is what is left. The price is that `peers` also holds a follower's slow disk or
mirror, and a shortage of CPU. The table of machines shows those. With three tenants on a local fleet, the members' mean writes were
8.5, 36 and 6.2 ms, where the clients measured 9.0, 43 and 7.4 ms over their whole runs.

## Counting each call once

Adding up differences in an operator's memory loses them at a restart, and counts them twice when two operators both think that
it is their turn. Having each agent keep totals fails too: members outlive their agent, so a new agent would count them from zero again.

So the unit is a *run*, which is one process's counting. Its tally only grows. A book in the ledger holds the totals together with
how far each run has been counted, and is written by compare-and-swap. Any operator may write it, with stale readings or none. A report
brings a copy of the book up to date and writes nothing, so it is current without a write for each question. In a trial that
killed a zone and its operator under load, a client's 4,000 writes and 2,000 reads were counted exactly. In another, 7 of 4,500 writes
died with their machine, and the row was marked.

Three first guesses were wrong:

- **A run was named by when its process started.** A book forgets runs after an hour, and must not count an unknown one that is older than those. An idle member's first call would then have been dropped. A run now begins with its first count.
- **Calls went to the hour that held most of their minute.** A report made just after the hour then counted calls which the book later gave to the next hour, so two invoices shared them. They now always go to the open hour.
- **Any machine that missed one question marked its tenants as undercounted.** On a loaded fleet that would mark everyone, and a late answer loses nothing. Only a busy run that vanishes, or whose machine is silent, does so now.

Outages are kept as spans, and added up as sets of times. So one that is noted twice, or hours late, still counts once, in the hours that it was in.
They come from the same function as `report`. A deletion first writes its page, since the certificates go with the cluster.

The backup store could have kept every hour for good, but then billing would fail with the store. The ledger keeps 48 hours and 75 days, compressed,
which comes to at most 35 MB for 4,000 busy clusters (`BenchmarkTheAccountsOfALargeFleet`). Backup bytes are those written, since
what the store holds can only be had by listing every tenant's archive. An agent's word for its members' counts is trusted.

## The time left

[Counting clusters](time-left.md) goes wrong because the small ones finish first. The estimate is now the longest of three: that one, all
the missing bytes at the rate of all copies, and each cluster's bytes at the rate of its own. With much to copy and no copy under way, it gives none.
For a copy of 302 MiB it said 3 s and then 2 s, and the cluster was whole about 3 s after the first.

## Events

Each cluster had one value with its last 20 events. A longer list would be rewritten whole by every order, so each event now has a key.
The ledger must not grow without bound, but any bound lets a provisioner push the evidence out with many changes. So the ledger drops only events
that the backup store has, and nothing deletes them there.
