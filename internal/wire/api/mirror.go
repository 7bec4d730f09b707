package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What an agent answers for the mirrors of its own members.
var (
	// NoteMirrors attaches and releases mirrors. The agent notes them on its own disk, and then has a
	// running member do the same (rule 12). It returns what the member then says, or nil if none runs.
	NoteMirrors = rpc.New[message.MirrorsRequest, *message.MemberState]("agent/note-mirrors", pki.Operator)
	// TellMirrors is the member's half, which it answers from before etcd boots, and while it is
	// stalled. It returns once the notes are durable and new mirrors are aligned, or AlignWait later.
	TellMirrors = rpc.New[message.MirrorsRequest, message.MemberState]("member/mirrors", pki.Agent)
)

// AlignWait is how long a reply is held for a new mirror, so that it need not be asked about again.
const AlignWait = 500 * time.Millisecond

// What an agent answers as a keeper.
var (
	// KeeperLink is a member's link to a mirror: after the request, the connection carries package saves' frames.
	KeeperLink = rpc.New[mirror.Ref, rpc.None]("keeper/link", pki.Member)
	// ExpectMirror names a mirror that is about to go on record. The keeper then makes its caller a JudgeExpected.
	ExpectMirror = rpc.New[mirror.Ref, rpc.None]("keeper/expect", pki.Operator)
	// ReadOwnMirror streams a stretch of a mirror to its member, as ReadTail does.
	ReadOwnMirror = rpc.New[OwnMirrorRequest, rpc.None]("keeper/read-own", pki.Member)
	// TestifyMirror reads a mirror, after sealing it if asked. Faults are in the testimony, not errors.
	TestifyMirror = rpc.New[message.TestifyMirrorRequest, fleet.MirrorTestimony]("keeper/testify", pki.Operator)
	// ListMirrors reads every mirror on the machine, for a rebuild of the ledger.
	ListMirrors = rpc.New[rpc.None, []fleet.MirrorTestimony]("keeper/list", pki.Operator)
	// DeleteMirror destroys a mirror of a cluster that is being deleted. Others go when JudgeMirrors
	// says so. The reply is what TestifyMirror would then say.
	DeleteMirror = rpc.New[fleet.MirrorID, fleet.MirrorTestimony]("keeper/delete", pki.Operator)
)

// JudgeMirrors is an operator's answer to a keeper: mirror.Judge for each, from a linearizable ledger
// read begun after the request arrived.
var JudgeMirrors = rpc.New[[]mirror.Ref, []mirror.Standing]("operator/mirrors", pki.Agent)

// JudgeExpected is the same for one mirror, and waits for its generation to be on record.
var JudgeExpected = rpc.New[mirror.Ref, mirror.Standing]("operator/expected-mirror", pki.Agent)

// OwnMirrorRequest asks for the entries that follow After, up to Last.
type OwnMirrorRequest struct {
	Ref   mirror.Ref     `json:"ref"`
	After fleet.Position `json:"after"`
	Last  fleet.Position `json:"last"`
}
