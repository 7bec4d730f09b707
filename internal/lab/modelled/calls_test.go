package modelled_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// unmodelled has each call of a real agent that the model may lack, and why no modelled run makes it.
// A run that makes one all the same reports it in MissingCalls.
var unmodelled = map[string][]string{
	"a modelled heir calls no other agent, and no ledger is rebuilt": {"AwaitAlarm", "ExpectHeir", "FreezeForHeir", "ReadTailForHeir", "RejoinForHeir", "SealMirrorForHeir", "SurveyVolume"},
	"it is between machines, and the model does that in memory":      {"FollowFloors", "KeeperLink", "ReadOwnMirror"},
	"only a ledger that is in doubt or is rebuilt asks":              {"GetInventory", "ListDeletionOrders", "ListDeletions", "ListMirrors", "ListRevoked", "RaiseLedgerFloor", "ReadPolicy", "ReadRecordCopy"},
	"a modelled fleet has the newest version":                        {"AskRelease"},
	"nobody is revoked":                                 {"TellRevoked"},
	"it needs data, or a backup store":                  {"CompareLog", "Feed", "FillArchive", "ListRestoredRows", "PackVolume", "ReadOldCommit", "Reconstruct", "SalvageVolume", "ShowOldWrites", "Stop", "StoreBridge", "StoreSealed", "StoreWholeBridge", "TakeBackup"},
	"no modelled cluster is deleted":                    {"NoteDeletion", "NoteDeletionOrder"},
	"no modelled fleet rotates its authority":           {"TellTrust"},
	"no modelled member hangs, and no volume goes back": {"LastPromise", "Restart"},
}

// handled matches a call, or a package or field that mounts calls of its own.
var handled = regexp.MustCompile(`\bapi\.(\w+)\.Handle\w*\(|\b(\w+\.Mount)\(`)

func callsHandledIn(t *testing.T, dirs ...string) map[string]bool {
	calls := map[string]bool{}
	for _, dir := range dirs {
		files, err := filepath.Glob(filepath.Join(dir, "*.go"))
		require.NoError(t, err)
		for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			for _, match := range handled.FindAllSubmatch(text, -1) {
				calls[string(match[1])+string(match[2])] = true
			}
		}
	}
	require.NotEmpty(t, calls)
	return calls
}

func TestTheModelAnswersEachCallOfARealAgentOrSaysWhyNot(t *testing.T) {
	lacking, modelled := callsHandledIn(t, "../../node/agent", "../../node/keeper"), callsHandledIn(t, ".")
	maps.DeleteFunc(lacking, func(call string, _ bool) bool { return modelled[call] })
	require.ElementsMatch(t, slices.Concat(slices.Collect(maps.Values(unmodelled))...), slices.Collect(maps.Keys(lacking)),
		"answer a new call in machine.go, or list it in unmodelled")
}
