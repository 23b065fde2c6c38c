package proxy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
)

// The replies of muted accounts move from the first of these methods to the second.
const (
	threadMethod       = "app.bsky.unspecced.getPostThreadV2"
	otherRepliesMethod = "app.bsky.unspecced.getPostThreadOtherV2"
)

func getDepth(item any) int {
	depth, _ := strconv.Atoi(fmt.Sprint(getField(item, "depth")))
	return depth
}

func (x exchange) isMutedReply(item any) bool {
	return getDepth(item) > 0 && x.isMuted(getField(item, "value", "post", "author"))
}

// removeMutedReplies removes each muted reply, with the items below it, from the output of threadMethod.
// A nested one is added to its parent's moreReplies.
func (x exchange) removeMutedReplies(output object) {
	removedDepth, valuesByDepth := 0, make(map[int]object)
	removeItems(output, "thread", func(item any) bool {
		depth := getDepth(item)
		if removedDepth > 0 && depth > removedDepth {
			return true
		}
		if removedDepth = 0; !x.isMutedReply(item) {
			valuesByDepth[depth], _ = getField(item, "value").(object)
			return false
		}
		if parent := valuesByDepth[depth-1]; depth == 1 {
			output["hasOtherReplies"] = true
		} else if count, err := strconv.Atoi(fmt.Sprint(parent["moreReplies"])); err == nil {
			parent["moreReplies"] = count + 1
		}
		removedDepth = depth
		return true
	})
}

// addMutedReplies appends the muted direct replies of the first page of threadMethod to the first page of otherRepliesMethod.
func (x exchange) addMutedReplies(ctx context.Context, output object) error {
	if len(x.mutes.DIDs)+len(x.mutes.Lists) == 0 || x.r.URL.Query().Get("cursor") != "" {
		return nil
	}
	query := x.r.URL.Query()
	query.Set("above", "false")
	query.Set("below", "1")
	var replies object
	if err := x.queryService(ctx, threadMethod, query, &replies); err != nil {
		return err
	}
	removeItems(replies, "thread", func(item any) bool { return !x.isMutedReply(item) })
	hidden, _ := output["thread"].([]any)
	muted, _ := replies["thread"].([]any)
	getTime := func(item any) string { return getText(item, "value", "post", "indexedAt") }
	slices.SortStableFunc(muted, func(a, b any) int { return cmp.Compare(getTime(b), getTime(a)) })
	for _, item := range muted {
		if value, isObject := getField(item, "value").(object); isObject {
			value["moreReplies"], value["opThread"] = 0, false
		}
	}
	if len(muted) > 0 {
		output["thread"] = slices.Concat(hidden, muted)
	}
	return nil
}
