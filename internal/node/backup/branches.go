package backup

import (
	"context"
	"fmt"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// Once the fleet's version is 0.2, a claim from another installation begins a new branch of each cluster's backups.
//
//  1. The claim notes that its takeover is one that branches. From then on, the claimer puts a higher branch in the
//     name of each snapshot and segment. A former owner can't, since whoever learns a branch must then show that it
//     is the only owner.
//  2. A member finds that its log goes on from the store's last entry, and notes a fork at that entry.
//  3. Every reader leaves out what the earlier branches have past the fork. A former owner's late uploads are
//     therefore harmless, whatever they contain, and retention removes them in time.
//
// The snapshots and the archive each have a note of the fork among them, and its name says all of it. So the one
// listing that a reader makes anyway shows it, and it goes along if a person moves the folder.

// Branch is the one that a writer adds to.
type Branch = journal.Branch

// A fork's note sorts after every snapshot and segment, so a listing of the later ones has it too.
const forkPrefix, forkName, branchInfix = "fork-", "%d-after-%x-%x-%s", "_b"

// forkNote is a fork, and the takeover that it is for.
type forkNote struct {
	journal.Fork
	takeover string
}

func (n forkNote) key(folder string) string {
	return folder + forkPrefix + fmt.Sprintf(forkName, n.Branch, uint64(n.After.Term), uint64(n.After.Index), n.takeover)
}

func parseFork(folder, key string) (n forkNote, isFork bool) {
	name, isFork := strings.CutPrefix(key, folder+forkPrefix)
	if !isFork || !strings.HasSuffix(name, ".txt") { // or it is the file of an upload that is under way
		return n, false
	}
	_, err := fmt.Sscanf(name, forkName, &n.Branch, &n.After.Term, &n.After.Index, &n.takeover)
	return n, err == nil && n.key(folder) == key
}

func (l listing) forks(folder string) (all []forkNote) {
	for key := range l {
		if n, isFork := parseFork(folder, key); isFork {
			all = append(all, n)
		}
	}
	return all
}

// branchTag is empty for the first branch, whose names are as they were before there were branches.
func branchTag(b Branch) string {
	if b == 0 {
		return ""
	}
	return fmt.Sprint(branchInfix, b)
}

func branchIn(name string) (b Branch) {
	if _, number, tagged := strings.Cut(name, branchInfix); tagged {
		_, _ = fmt.Sscanf(number, "%d", &b) // a name of another form leaves zero
	}
	return b
}

// dropLeftBehind takes out of a folder's listing the snapshots and segments that a fork has left behind. A bridge stays,
// since it lies past the store's last entry until its generation has been archived.
func (l listing) dropLeftBehind(folder string) {
	var forks journal.Forks
	for _, n := range l.forks(folder) {
		forks = append(forks, n.Fork)
	}
	if forks == nil {
		return
	}
	for key := range l {
		var last fleet.Position
		name := strings.TrimPrefix(key, folder)
		_, err := fmt.Sscanf(name, "%16x-%16x-", &last.Term, &last.Index)
		if err == nil && !strings.Contains(name, wholeSuffix) && !forks.Include(branchIn(name), last) {
			delete(l, key)
		}
	}
}

// ArchiveBranch returns the branch for a cluster's next segments. It holds until the store is next claimed.
func (s *Store) ArchiveBranch(ctx context.Context, c Cluster) (Branch, error) {
	n, _, err := s.ownFork(ctx, c.archivePrefix())
	return n.Branch, err
}

// ownFork returns the fork of the branch that this installation adds to in a folder. If that is yet to be noted, it is
// due, and lacks its entry.
func (s *Store) ownFork(ctx context.Context, folder string) (own forkNote, due bool, _ error) {
	takeover, count, err := s.branchingTakeover(ctx)
	if err != nil {
		return own, false, err
	}
	notes, err := s.objects(ctx, folder+forkPrefix)
	if err != nil {
		return own, false, err
	}
	for _, n := range notes.forks(folder) {
		if n.Branch > own.Branch || n.Branch == own.Branch && n.After.Compare(own.After) > 0 {
			own = n
		}
	}
	// The count alone would not do, since a person may have moved the clusters' folders to a store that has no takeover.
	if due = takeover != "" && own.takeover != takeover; due {
		own = forkNote{journal.Fork{Branch: max(count, own.Branch+1)}, takeover}
	}
	if own.Branch != 0 && s.writer != nil {
		_, err = s.isOwner(ctx) // or what was just read may be the branch of an installation that has claimed the store since
	}
	return own, due, err
}

// noteFork begins this installation's branch after an entry that a log has been compared with, if a takeover calls for that.
// It can be repeated after a crash at any step.
func (s *Store) noteFork(ctx context.Context, c Cluster, compared fleet.Position) error {
	if takeover, _, err := s.branchingTakeover(ctx); takeover == "" {
		return err
	} else if _, err := s.isOwner(ctx); err != nil {
		return err
	}
	// The comparison may have begun before the claim ended. What the former owner had stored by then must not be left behind.
	end, err := s.End(ctx, c)
	if err != nil {
		return err
	}
	for _, folder := range []string{c.archivePrefix(), c.prefix()} {
		n, due, err := s.ownFork(ctx, folder)
		switch {
		case err != nil:
			return err
		case !due:
			continue
		case end != compared:
			return fmt.Errorf("the backup store ended at entry %s of %s when it was compared, and now ends at %s", compared, c.Name, end)
		}
		n.After = compared
		text := fmt.Sprintf("The store was claimed, and %s went on from entry %s. Whatever the former owner stored past that is not offered while this file exists.\n", c.Name, compared)
		if err := s.addEntry(ctx, n.key(folder), []byte(text)); err != nil {
			return err
		}
	}
	return nil
}
