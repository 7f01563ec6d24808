package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/server/forwarded"
)

const (
	maxFeedWait = 30 * time.Second

	// A call that has changes waits this long for the rest of the table. With less, a distant cell would never get its turn.
	feedPatience = 500 * time.Millisecond

	// A response ends at this size, which leaves room for one more batch within gRPC's usual limit of 4 MiB.
	feedResponseSize = 1 << 20
)

type feedService struct {
	client  *client.Client
	traffic *stats.Meter
}

func (s feedService) Changes(ctx context.Context, req *pb.ChangesRequest) (*pb.ChangesResponse, error) {
	t := new(translator)
	wait := t.duration("wait", req.Wait)
	switch {
	case t.err != nil:
		return nil, t.err
	case wait < 0 || wait > maxFeedWait:
		return nil, invalid("the wait is between 0 and " + maxFeedWait.String())
	case req.Since != nil && !req.Since.IsValid():
		return nil, invalid("since is not a valid time")
	case req.Table != "" && req.Inventory != "":
		return nil, invalid("set table or inventory, not both")
	}
	memoryOf(ctx).settle(proto.Size(req), 1)
	open := s.client.Table(cmp.Or(req.Table, defaultTable)).Changes
	if req.Inventory != "" {
		open = s.client.Inventory(req.Inventory).Changes
	}
	var resp *pb.ChangesResponse
	options := client.FeedOptions{After: client.FeedCursor(req.Cursor), ScanFirst: req.ScanFirst, Share: int(req.Share), Shares: int(req.Shares)}
	if req.Since != nil {
		options.Since = givenTime(req.Since)
	}
	feed, err := open(ctx, options)
	if err == nil {
		resp, err = gatherChanges(ctx, feed, time.Now().Add(wait))
	}
	if err != nil {
		forwarded.Note(s.traffic, false, err, false)
	}
	return resp, err
}

// givenTime is never the zero time, which would mean that none was given. Some languages send that one for "the beginning".
func givenTime(t *timestamppb.Timestamp) time.Time {
	if given := t.AsTime(); !given.IsZero() {
		return given
	}
	return time.Unix(0, 0)
}

// A changeSource is a client.Feed.
type changeSource interface {
	Next(context.Context) (client.ChangeBatch, error)
	Cursor() client.FeedCursor
}

// gatherChanges joins batches until every part of the table has answered, and either some have changed or a time has come.
// A call that has only passed the changes of other tables answers before its deadline, so that the next goes on from there.
func gatherChanges(call context.Context, feed changeSource, waitUntil time.Time) (*pb.ChangesResponse, error) {
	early, cancel := beforeDeadline(call)
	defer cancel()
	var whole client.ChangeBatch
	ctx, size, start := early, 0, feed.Cursor()
	for size < feedResponseSize && (size == 0 || !whole.CaughtUp) {
		batch, err := feed.Next(ctx)
		if len(batch.Changes)+len(batch.Dropped) == 0 {
			err = cmp.Or(err, batch.Stalled)
		}
		if err != nil && (size > 0 || ctx.Err() != nil && (whole.CaughtUp || feed.Cursor() != start)) {
			break
		}
		if err != nil && early.Err() != nil && ctx == early {
			ctx = call
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(batch.Changes) > 0 && !memoryOf(call).takeForReply(itemsOfChanges(batch.Changes)) {
			return nil, errNoRoom
		}
		stop := func() {}
		added := sizeInResponse(batch)
		if size == 0 && added > 0 {
			ctx, stop = context.WithTimeout(call, feedPatience)
		} else if size == 0 && batch.CaughtUp {
			ctx, stop = context.WithDeadline(call, waitUntil)
		}
		defer stop()
		whole.Append(batch)
		size += added
	}
	return responseOf(whole, feed.Cursor()), nil
}

// beforeDeadline returns a context that ends with a quarter of a call's time left.
func beforeDeadline(call context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := call.Deadline(); ok {
		return context.WithTimeout(call, time.Until(deadline)*3/4)
	}
	return context.WithCancel(call)
}

func itemsOfChanges(changes []client.Change) []client.Item {
	items := make([]client.Item, len(changes))
	for i := range changes {
		items[i] = client.Item{Key: changes[i].Key, Value: changes[i].Value}
	}
	return items
}

// sizeInResponse is at least what a batch adds to a response.
func sizeInResponse(batch client.ChangeBatch) int {
	const overhead, lineOverhead = 128, 24
	size := overhead * (len(batch.Dropped) + len(batch.Changes))
	for _, c := range batch.Changes {
		size += len(c.Key) + len(c.Value)
		if c.Cart != nil {
			for _, line := range slices.Concat(c.Cart.Lines, c.Cart.Returned, c.Cart.Scrapped) {
				size += len(line.Item) + lineOverhead
			}
		}
	}
	return size
}

func responseOf(batch client.ChangeBatch, cursor client.FeedCursor) *pb.ChangesResponse {
	resp := &pb.ChangesResponse{Cursor: string(cursor), More: !batch.CaughtUp}
	for _, d := range batch.Dropped {
		resp.Dropped = append(resp.Dropped, &pb.DroppedChanges{
			First: d.First.String(), Last: d.Last.String(), AfterEpoch: d.AfterEpoch, AfterVersion: int64(d.AfterVersion),
		})
	}
	for _, c := range batch.Changes {
		resp.Changes = append(resp.Changes, changeOf(c))
	}
	return resp
}

func changeOf(c client.Change) *pb.Change {
	change := &pb.Change{
		Deleted: c.Deleted, Expired: c.Expired, Scanned: c.Scanned, Version: int64(c.Version), Epoch: c.Epoch, Position: c.Position.String(),
	}
	change.Key, change.KeyBytes = textOrBytes([]byte(c.Key))
	if !c.Deleted {
		change.Value, change.ValueBytes = textOrBytes(c.Value)
	}
	if cart := c.Cart; cart != nil {
		change.State, c.Expires = new(string(cart.State)), cart.Expires
		change.Lines, change.Status = messagesOf(cart.Lines), statusOf(*cart)
	}
	if !c.Expires.IsZero() {
		change.Expires = timestamppb.New(c.Expires)
	}
	return change
}
