package member

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/agedfile"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	agedKeys  = flag.Int("keys", 100_000, "how many values of 1 KB BenchmarkAgedMember has")
	agedSteps = flag.String("steps", "long-log,start,start,start,compact,compact-little,recover,scrub,defragment", "what it does to them")
	capDisk   = flag.String("cap", "", "a command that caps its disk, once the database has been made")
)

const agedValue = 1024

func agedKey(n int) string { return fmt.Sprintf("/aged/%016x/key", uint64(n)*0x9e3779b97f4a7c15) }

// aged is a lone voter with a large, aged database. scripts/aged-member gives it a capped disk of its own.
type aged struct {
	*process
	b *testing.B
}

// BenchmarkAgedMember prints a line for each step. Every step begins with a kill, and with no file in the page cache.
func BenchmarkAgedMember(b *testing.B) {
	c := newCluster(b)
	c.tuning.QuotaBytes = 16 << 30
	a := aged{c.form(1)[0], b}
	serve(time.Hour, a.process)
	require.NoError(b, a.defragment(b.Context())) // which commits the database's buckets
	a.kill()
	random := rand.NewChaCha8([32]byte{})
	require.NoError(b, agedfile.Write(etcddir.DatabasePath(a.dataDir()), *agedKeys, func(n int) *mvccpb.KeyValue {
		value := make([]byte, agedValue)
		_, _ = random.Read(value) // it never fails
		return &mvccpb.KeyValue{Key: []byte(agedKey(n)), Value: value, CreateRevision: 2 + int64(n), Version: 2}
	}))
	a.evict()
	require.NoError(b, exec.Command("sh", "-c", *capDisk).Run())
	a.measure("a start with no index", a.boot)
	a.awaitQuickStart()
	for step := range strings.SplitSeq(*agedSteps, ",") {
		if step == "long-log" { // as a member has that has run for days
			a.lengthenLog()
			continue
		}
		a.update(map[string]int{"start": 3000, "recover": 3000, "compact": 27_000, "compact-little": 2250}[step])
		if a.kill(); step == "recover" {
			a.evict()
			a.measure("a cold recovery", a.recoverInPlace)
			continue
		} else if a.evict(); step == "start" {
			a.measure("a cold start", a.boot)
			time.Sleep(5 * time.Second)
			fmt.Printf("  5 s later it had %d MB\n", ownMemory(a.cmd.Process.Pid))
			continue
		}
		if a.boot(); step == "copy" {
			a.copyToJoiner()
			continue
		}
		a.measureAmidPuts(step, map[string]func(context.Context) error{"compact": a.compact, "compact-little": a.compact, "scrub": a.scrub, "defragment": a.defragment}[step])
	}
}

// boot reads the volume first, as an agent does.
func (a *aged) boot() {
	go etcddir.Prefetch(a.dataDir()) //nolint:errcheck // the boot meets the same error
	require.NoError(a.b, errOf(etcddir.ReadToStart(a.dataDir())))
	a.start()
	for ready := false; !ready; time.Sleep(10 * time.Millisecond) {
		state, err := a.look(0)
		ready = err == nil && state.Booted
	}
	serve(time.Hour, a.process)
	a.c.put(a.client(), "first", "")
}

func (a *aged) recoverInPlace() {
	disk, err := etcddir.ReadRecent(a.dataDir())
	require.NoError(a.b, err)
	next := a.c.place(a.Identity.Generation() + 1)
	require.NoError(a.b, os.Rename(a.Volume, next.Volume))
	a.process = next
	require.NoError(a.b, etcddir.Rewrite(a.dataDir(), etcddir.Target{
		Kind: fleet.AsSource, IDs: walfile.IDsOf(a.Identity), Generation: a.Identity.Generation(), Name: string(a.Identity.Volume),
		PeerURL: a.peerURL(), Origin: fleet.Origin{Log: disk.Log}, KeepFrom: disk.Commit.Index,
	}))
	a.writeManifest(volume.Manifest{Identity: a.Identity})
	a.boot()
}

// compact leaves the puts that come meanwhile to the next one.
func (a *aged) compact(ctx context.Context) error {
	return errOf(a.client().Compact(ctx, int64(a.state().Revision), clientv3.WithCompactPhysical()))
}

func (a *aged) scrub(ctx context.Context) error {
	return errOf(api.SumAndScrub.Call(ctx, rpc.NewClient(a.c.issue(pki.Admin, "admin"), pki.Member), a.Address.Control, api.HashRequest{Identity: a.Identity}))
}

func (a *aged) defragment(ctx context.Context) error {
	return errOf(pb.NewMaintenanceClient(a.dial(a.c.tenant)).Defragment(ctx, &pb.DefragmentRequest{}))
}

// copyToJoiner needs room for a second database, on the same disk.
func (a *aged) copyToJoiner() {
	joiner := a.c.create(fleet.AsEmpty).run()
	defer joiner.kill()
	var most [2]int
	ctx, cancel := context.WithCancel(a.b.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			most = [2]int{max(most[0], ownMemory(a.cmd.Process.Pid)), max(most[1], ownMemory(joiner.cmd.Process.Pid))}
		}
	})
	source := fleet.Peer{ID: a.Identity.Member, URLs: []string{a.Address.PeerURL()}}
	req := message.FillRequest{Identity: joiner.Identity, Sources: []fleet.Peer{source}, Urgent: true, AnyOrder: true}
	a.measure("a copy", func() { require.NoError(a.b, errOf(api.Fill.Call(ctx, a.c.operator, joiner.Address.Control, req))) })
	cancel()
	watching.Wait()
	fmt.Printf("  meanwhile the source had up to %d MB, and the joiner %d\n", most[0], most[1])
}

func (a *aged) update(keys int) {
	client, value := a.client(), strings.Repeat("x", agedValue)
	var group errgroup.Group
	group.SetLimit(32)
	for range keys {
		group.Go(func() error { return errOf(client.Put(a.b.Context(), agedKey(rand.IntN(*agedKeys)), value)) })
	}
	if require.NoError(a.b, group.Wait()); keys > 0 {
		fmt.Printf("after %d updates it had %d MB of its own\n", keys, ownMemory(a.cmd.Process.Pid))
	}
}

// lengthenLog fills the log that is kept for others with transactions that change nothing.
func (a *aged) lengthenLog() {
	client, value := a.client(), strings.Repeat("x", 1<<20)
	for range a.state().Bytes / keptPart >> 20 {
		require.NoError(a.b, errOf(client.Txn(a.b.Context()).If(clientv3.Compare(clientv3.Version("none"), ">", 0)).Then(clientv3.OpPut("none", value)).Commit()))
	}
}

func (a *aged) evict() {
	require.NoError(a.b, filepath.WalkDir(a.Volume, func(path string, _ fs.DirEntry, _ error) error {
		f, err := os.Open(path)
		require.NoError(a.b, err)
		defer f.Close()
		require.NoError(a.b, f.Sync())
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
}

// diskCounts are the device's reads, sectors read, writes and sectors written.
func (a *aged) diskCounts() (counts [4]int64) {
	var info unix.Stat_t
	require.NoError(a.b, unix.Stat(a.c.dir, &info))
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(info.Dev), unix.Minor(info.Dev)))
	require.NoError(a.b, err)
	for i, field := range strings.Fields(string(text))[:8] {
		n, _ := strconv.ParseInt(field, 10, 64)
		if i%4 != 3 { // a request that was merged with another counts against a cap too
			counts[i/2] += n
		}
	}
	return counts
}

var anonymous = regexp.MustCompile(`RssAnon:\s*(\d+)`)

// ownMemory is in MB, and zero if the member is not running.
func ownMemory(pid int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if found := anonymous.FindSubmatch(text); found != nil {
		kb, _ := strconv.Atoi(string(found[1]))
		return kb * 1024 / 1e6
	}
	return 0
}

func (a *aged) measure(what string, do func()) {
	began, before := time.Now(), a.diskCounts()
	do()
	took, after := time.Since(began), a.diskCounts()
	fmt.Printf("%s: %.1f s, read %d MB in %d requests, wrote %d MB in %d, and then had %d MB of its own\n", what, took.Seconds(),
		(after[1]-before[1])*512/1e6, after[0]-before[0], (after[3]-before[3])*512/1e6, after[2]-before[2], ownMemory(a.cmd.Process.Pid))
}

// measureAmidPuts sends a put of a new key every 20 ms, whether or not the one before has been answered.
func (a *aged) measureAmidPuts(what string, do func(context.Context) error) {
	var mu sync.Mutex
	var puts sync.WaitGroup
	var took []time.Duration
	client, peak := a.client(), 0
	ctx, cancel := context.WithCancel(a.b.Context())
	puts.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			peak = max(peak, ownMemory(a.cmd.Process.Pid))
			puts.Go(func() {
				began := time.Now()
				if _, err := client.Put(a.b.Context(), fmt.Sprint("new/", what, n), strings.Repeat("x", agedValue)); err != nil {
					a.b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
			})
			time.Sleep(20 * time.Millisecond)
		}
	})
	a.measure(what, func() { require.NoError(a.b, do(ctx)) })
	cancel()
	puts.Wait()
	slices.Sort(took)
	fmt.Printf("  meanwhile: %d puts, p50 %v, p99 %v, slowest %v, and up to %d MB\n", len(took), took[len(took)/2].Round(time.Millisecond),
		took[len(took)*99/100].Round(time.Millisecond), took[len(took)-1].Round(time.Millisecond), peak)
}
