package cli

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// waitOption says what a blocked cluster could gain by waiting, and which machines that takes.
func waitOption(a message.Assessment) planOption {
	wait := planOption{Name: "wait", From: "no missing volume would be enough", Keeps: "-", Loses: "-"}
	switch awaited := plan.Awaited(a); {
	case len(awaited) > 0:
		wait.From, wait.Keeps = fmt.Sprintf("%d of %s, once back", a.Block.Need, nameAll(standingFor(awaited, a.Unread))), "every acknowledged write"
	case len(a.Unread) > 0:
		wait.From, wait.Keeps = nameAll(a.Unread)+", once back", "perhaps more than is in reach now"
	default:
		return wait
	}
	wait.Loses = "nothing; it stays down until then"
	if c := a.Record; c.Unopened() && c.Opened != 0 && c.Origin.Kind() == fleet.NewHistory {
		// Waiting only finishes the override that began this generation.
		wait.Keeps, wait.Loses = keeps(c.Origin.Committed.Index, c.Origin.Revision), "what the last override gave up"
	}
	return wait
}

// standingFor returns an unread copy for each volume: itself or, if that has been read in vain, its mirror.
func standingFor(volumes []fleet.VolumeID, unread []fleet.Copy) (copies []fleet.Copy) {
	for _, v := range volumes {
		found := fleet.Copy{Volume: v}
		if i := slices.IndexFunc(unread, func(c fleet.Copy) bool { return c.Volume == v }); i >= 0 {
			found = unread[i]
		}
		copies = append(copies, found)
	}
	return copies
}

func nameAll(copies []fleet.Copy) string {
	names := make([]string, len(copies))
	for i, c := range copies {
		names[i] = c.String()
	}
	return firstFew(names, len(names))
}
