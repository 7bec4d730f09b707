package agent_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// claimInTurn has each installation claim a store, and makes the operators the last one's. An agent hears of that when it starts.
func claimInTurn(t *testing.T, w *world, url string, installations ...string) {
	store, err := backup.Open(t.Context(), url)
	require.NoError(t, err)
	defer store.Close()
	for _, installation := range installations {
		store.WriteAs(w.credentials(pki.Identity{Role: pki.Operator, Name: "claimant"}).Fleet, installation)
		require.NoError(t, store.Claim(t.Context(), "it is wanted", fleet.Version02))
	}
	grant, err := store.Grant(t.Context())
	require.NoError(t, err)
	for _, o := range w.operators {
		o.set(func() { o.store = grant })
	}
}

func TestNothingIsUploadedAfterAClaimUntilTheStoreHasBeenRead(t *testing.T) {
	w := newWorld(t)
	c, _ := archiving(t, w)
	c.write(1)
	c.flush()
	c.killAgent()
	claimInTurn(t, w, c.BackupURL, "copy", "")
	segments := filepath.Join(c.BackupURL, "~log", "shop", string(c.id.UID))
	before, _ := filepath.Glob(segments + "/*.gz")
	require.NoError(t, os.Symlink("loop", segments+"/loop"))
	c.restartAgent("")
	c.write(1)
	w.eventually("a round has failed to list the store", func() bool {
		_, err := call(c.machine, api.FlushArchive, c.id)
		require.Error(t, err)
		return strings.Contains(err.Error(), "list the archive")
	})
	after, _ := filepath.Glob(segments + "/*.gz")
	require.Equal(t, before, after)

	require.NoError(t, os.Remove(segments+"/loop"))
	c.flush()
}

// backUpWithANewLog has a member back up once the store has changed hands, with a log that begins after all that the store has.
func backUpWithANewLog(t *testing.T, claimants ...string) (err error) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	claimInTurn(t, w, c.BackupURL, "")
	c.write(5)
	must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	c.write(5)
	written := c.state().Applied
	w.eventually("the database has the writes", func() bool { d, err := etcddir.Read(c.data()); return err == nil && d.Applied.Index >= written })
	next := c.nextRewrite(c.seal())
	next.KeepFrom = math.MaxInt64
	claimInTurn(t, w, c.BackupURL, claimants...)
	c.restartAgent("")
	c.resume(next)
	w.eventually("the backup is taken, or refused for its history", func() bool {
		_, err = call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
		return err == nil || fleet.ReasonOf(err) == fleet.RolledBack
	})
	return err
}

func TestANewMemberGoesOnFromWhatItsOwnInstallationStored(t *testing.T) {
	slow.Test(t)
	require.NoError(t, backUpWithANewLog(t, "copy", ""))
}

func TestANewMemberOfASoundCopyGoesOnFromWhatItsOriginalStored(t *testing.T) {
	slow.Test(t)
	known.Bug{Name: "a-sound-copy-with-new-members-is-blocked", Symptom: "the backup store has entry"}.Always(t, backUpWithANewLog(t, "copy"))
}

func TestAnotherHistoryInAClaimedStoreIsReportedAtOnce(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	c.killAgent()
	theirs := backup.Segment{Last: fleet.Position{Term: fleet.Generation(9).FirstTerm(), Index: 900}, At: time.Now()}
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, &theirs, backup.Contents{}))
	claimInTurn(t, w, c.BackupURL, "original", "copy")
	c.ArchiveEvery = time.Hour // so that it is never late
	c.restartAgent("")
	w.eventually("it is reported", func() bool { return w.operators[0].hint(c.id.Volume).Unarchived })
}

func TestASealedLogAgreesOnlyWithItsOwnEntry(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	c.write(3)
	c.flush()
	c.seal()
	c.restartAgent("") // so that no round is under way
	stored := backup.Cluster{Name: "shop", UID: c.id.UID}
	segments, err := store.Segments(t.Context(), stored)
	require.NoError(t, err)
	own := segments[len(segments)-1]
	compare := func(end, committed fleet.Position) error {
		_, err := call(c.machine, api.CompareLog, api.CompareLogRequest{VolumeRef: message.VolumeRef{UID: c.id.UID, Volume: c.id.Volume}, End: end, Committed: committed})
		return err
	}
	before := fleet.Position{Term: own.Last.Term, Index: own.Last.Index - 1}
	refused(t, fleet.Behind, compare(fleet.Position{Term: own.Last.Term, Index: 1 << 20}, before))
	refused(t, fleet.Behind, compare(own.Last, fleet.Position{Term: own.Last.Term + 1, Index: own.Last.Index}))
	refused(t, fleet.Mismatch, compare(before, own.Last))

	archive, away := filepath.Join(c.BackupURL, "~log"), filepath.Join(w.dir, "away")
	require.NoError(t, os.Rename(archive, away))
	twin := backup.Segment{After: before, Last: own.Last, At: time.Now().Add(-time.Hour)}
	require.NoError(t, store.PutSegment(t.Context(), stored, &twin, backup.Contents{Entries: [][]byte{walfile.Entry{Position: own.Last, Payload: []byte("theirs")}.Marshal()}}))
	refused(t, fleet.Diverged, compare(own.Last, own.Last))

	require.NoError(t, errors.Join(os.RemoveAll(archive), os.Rename(away, archive)))
	require.NoError(t, compare(own.Last, own.Last))
}

func TestNoRestoreTakesASegmentThatAFormerOwnerLeft(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	c.write(3)
	c.flush()
	c.seal()
	c.killAgent() // so that no round is under way
	claimInTurn(t, w, c.BackupURL, "original", "copy")
	c.restartAgent("")
	stored := backup.Cluster{Name: "shop", UID: c.id.UID}
	segments, err := store.Segments(t.Context(), stored)
	require.NoError(t, err)
	own := segments[len(segments)-1]
	restore := func() error {
		req := message.ReconstructRequest{ClusterRef: message.ClusterRef{Cluster: "shop", UID: c.id.UID}, As: "other", Through: own.Last}
		_, err := call(c.machine, api.Reconstruct, req)
		return err
	}
	require.NoError(t, restore())

	theirs, contents := own, backup.Contents{}
	for i := own.After.Index + 1; i <= own.Last.Index; i++ {
		contents.Entries = append(contents.Entries, walfile.Entry{Position: fleet.Position{Term: own.Last.Term, Index: i}, Payload: []byte("theirs")}.Marshal())
	}
	theirs.At = own.At.Add(time.Second)
	require.NoError(t, store.PutSegment(t.Context(), stored, &theirs, contents))
	require.ErrorContains(t, restore(), "two histories")
}

func TestNoRestoreTakesASnapshotThatCameAfterTheComparison(t *testing.T) {
	w := newWorld(t)
	m := w.newMachine()
	m.ArchiveEvery = 0
	claimInTurn(t, w, m.BackupURL, "original", "copy")
	m.restartAgent("")
	c := m.create("shop")
	c.write(5)
	stored := must(m, api.TakeBackup, api.BackupRequest{Identity: c.id})
	restore := func() error {
		req := message.ReconstructRequest{ClusterRef: message.ClusterRef{Cluster: "shop", UID: c.id.UID}, As: "other", Through: stored.Applied}
		_, err := call(m, api.Reconstruct, req)
		return err
	}
	require.NoError(t, restore())

	editRecord(t, c.BackupURL, stored, func(record map[string]any) {
		record["storedBy"], record["at"] = "owner-original", time.Now().Add(-time.Hour)
	})
	require.ErrorContains(t, restore(), "may be of another history")
}

func editRecord(t *testing.T, store string, of fleet.Backup, change func(record map[string]any)) {
	path := filepath.Join(store, of.Key+".v1.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var record map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&record))
	change(record)
	text, err = json.Marshal(record)
	require.NoError(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

// compareWithATwinsSnapshot has a member that archives nothing compare its log with its original's snapshot. That ends at
// an entry of the log's term and index, and is younger. change edits the snapshot's record. freed is the answer that would end a block.
func compareWithATwinsSnapshot(t *testing.T, change func(record map[string]any), claimants ...string) (flushed, backedUp, freed error) {
	w := newWorld(t)
	m := w.newMachine()
	m.ArchiveEvery = 0
	claimInTurn(t, w, m.BackupURL, "original")
	m.restartAgent("")
	c := m.create("shop")
	c.write(5)
	stored := must(m, api.TakeBackup, api.BackupRequest{Identity: c.id})
	editRecord(t, c.BackupURL, stored, change)

	c.write(5)
	claimInTurn(t, w, c.BackupURL, claimants...)
	c.restartAgent("")
	w.eventually("the member serves", func() bool {
		_, freed = call(m, api.CompareLog, api.CompareLogRequest{VolumeRef: message.VolumeRef{UID: c.id.UID, Volume: c.id.Volume}, End: stored.Applied, Committed: stored.Applied})
		_, flushed = call(m, api.FlushArchive, c.id)
		_, backedUp = call(m, api.TakeBackup, api.BackupRequest{Identity: c.id})
		settled := func(err error) bool {
			return err == nil || fleet.ReasonOf(err) == fleet.Diverged || fleet.ReasonOf(err) == fleet.RolledBack
		}
		return settled(flushed) && settled(backedUp)
	})
	return flushed, backedUp, freed
}

func TestWithNoArchiveASoundCopyGoesOnFromItsOriginalsSnapshot(t *testing.T) {
	flushed, backedUp, _ := compareWithATwinsSnapshot(t, func(map[string]any) {}, "copy")
	require.NoError(t, errors.Join(flushed, backedUp))
}

func TestWithNoArchiveASnapshotShowsWhoseHistoryItHas(t *testing.T) {
	flushed, backedUp, _ := compareWithATwinsSnapshot(t, func(record map[string]any) {
		require.Contains(t, record, "lastTimed")
		record["lastTimed"].(map[string]any)["at"] = time.Now()
	}, "copy")
	refused(t, fleet.Diverged, flushed)
	refused(t, fleet.Diverged, backedUp)
}

func asOfAnEarlierRelease(record map[string]any) {
	delete(record, "lastTimed")
	delete(record, "storedBy")
}

func TestWithNoArchiveAnEarlierReleasesSnapshotIsNotTakenOnTrust(t *testing.T) {
	flushed, backedUp, freed := compareWithATwinsSnapshot(t, asOfAnEarlierRelease, "copy")
	refused(t, fleet.RolledBack, flushed)
	refused(t, fleet.RolledBack, backedUp)
	require.Error(t, freed)
}

func TestAnEarlierReleasesSnapshotStopsNothingInAStoreThatWasNotTakenOver(t *testing.T) {
	flushed, backedUp, _ := compareWithATwinsSnapshot(t, asOfAnEarlierRelease, "original")
	require.NoError(t, errors.Join(flushed, backedUp))
}

// backedUpUnclaimed returns a cluster with no archive, and its snapshots, in a store that its installation has yet to claim.
func backedUpUnclaimed(t *testing.T, snapshots int) (c *tenant, stored []fleet.Backup) {
	w := newWorld(t)
	m := w.newMachine()
	m.ArchiveEvery = 0
	claimInTurn(t, w, m.BackupURL, "original")
	m.restartAgent("")
	c = m.create("shop")
	for range snapshots {
		c.write(5)
		stored = append(stored, must(m, api.TakeBackup, api.BackupRequest{Identity: c.id}))
	}
	return c, stored
}

func TestAnUpgradeAfterAnEarlierReleasesClaimStopsNothing(t *testing.T) {
	c, stored := backedUpUnclaimed(t, 1)
	editRecord(t, c.BackupURL, stored[0], asOfAnEarlierRelease)
	claimInTurn(t, c.world, c.BackupURL, "renamed")
	newer, _ := filepath.Glob(c.BackupURL + "/~operators/*/taken-over-strictly-*") // the pattern is valid
	for _, note := range newer {
		require.NoError(t, os.Remove(note))
	}
	c.restartAgent("")
	c.eventually("it is backed up", func() bool {
		_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
		require.NotEqual(t, fleet.RolledBack, fleet.ReasonOf(err))
		return err == nil
	})
}

func TestAStoreThatTakesNoAgreementIsStillPruned(t *testing.T) {
	c, stored := backedUpUnclaimed(t, 2)
	claimInTurn(t, c.world, c.BackupURL, "copy")
	takeovers, _ := filepath.Glob(c.BackupURL + "/~operators/*/taken-over-2*") // the pattern is valid
	require.Len(t, takeovers, 1)
	note := string(c.id.UID) + ".agrees-copy-" + strings.TrimPrefix(filepath.Base(takeovers[0]), "taken-over-")
	require.NoError(t, os.Mkdir(filepath.Join(c.BackupURL, "shop", note), 0o700))
	c.restartAgent("")
	c.eventually("the older snapshot is gone", func() bool {
		_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, Keep: 1})
		require.Error(t, err)
		_, err = os.Stat(filepath.Join(c.BackupURL, stored[0].Key))
		return errors.Is(err, os.ErrNotExist)
	})
	require.FileExists(t, filepath.Join(c.BackupURL, stored[1].Key))
}

func TestAnInstallationGoesOnFromItsOwnSnapshotThoughThatHasNoTime(t *testing.T) {
	flushed, backedUp, _ := compareWithATwinsSnapshot(t, func(record map[string]any) { delete(record, "lastTimed") }, "copy", "original")
	require.NoError(t, errors.Join(flushed, backedUp))
}

func TestAClaimersBackupsGoOnBesideWhatAFormerOwnerLeft(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	stored := backup.Cluster{Name: "shop", UID: c.id.UID}
	c.write(3)
	c.flush()
	c.killAgent()
	claimInTurn(t, w, c.BackupURL, "original", "copy")
	c.restartAgent("")
	c.flush()
	compared, err := store.End(t.Context(), stored)
	require.NoError(t, err)
	late := backup.Segment{After: compared, Last: fleet.Position{Term: compared.Term, Index: compared.Index + 900}, At: time.Now()}
	require.NoError(t, store.PutSegmentOn(t.Context(), stored, 0, &late, backup.Contents{}))

	c.restartAgent("") // so that it compares its log again
	c.write(3)
	written := c.state().Applied
	c.flush()
	furthest, err := store.Furthest(t.Context(), stored, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, furthest.Last.Index, written)
	require.Less(t, furthest.Last.Index, late.Last.Index)

	taken := must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	newest, err := store.Newest(t.Context(), stored)
	require.NoError(t, err)
	require.Equal(t, taken.Key, newest.Key)
}
