package oldetcd

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// These bound what a slow client makes the relay hold. A larger message waits alone.
const backlogMessages, backlogBytes = 1024, 4 << 20

// backlog reads an old member's stream ahead, so that one check of rights covers all that arrived during the last.
type backlog struct {
	messages chan proto.Message
	room     *semaphore.Weighted
	// ended is set before messages is closed.
	ended error
}

func readAhead(ctx context.Context, receive func() (proto.Message, error)) *backlog {
	b := &backlog{messages: make(chan proto.Message, backlogMessages), room: semaphore.NewWeighted(backlogBytes)}
	go func() {
		defer close(b.messages)
		b.ended = b.fill(ctx, receive)
	}()
	return b
}

func roomFor(message proto.Message) int64 { return min(int64(proto.Size(message)), backlogBytes) }

func (b *backlog) fill(ctx context.Context, receive func() (proto.Message, error)) error {
	for {
		message, err := receive()
		if err != nil {
			return err
		}
		if err := b.room.Acquire(ctx, roomFor(message)); err != nil {
			return status.FromContextError(err).Err()
		}
		select {
		case b.messages <- message:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// take waits for a message, and returns all that have arrived. The stream's end comes after the last.
func (b *backlog) take() (arrived []proto.Message, _ error) {
	var room int64
	for message := range b.messages {
		arrived, room = append(arrived, message), room+roomFor(message)
		if len(b.messages) == 0 || len(arrived) == backlogMessages {
			b.room.Release(room)
			return arrived, nil
		}
	}
	return nil, b.ended
}
