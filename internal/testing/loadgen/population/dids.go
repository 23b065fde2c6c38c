package population

import (
	"fmt"
	"strconv"
	"strings"
)

const didPrefix = "did:plc:"

// didSuffix is a did:plc identifier without its prefix.
type didSuffix [24]byte

func parseDID(did string) (suffix didSuffix, valid bool) {
	text, found := strings.CutPrefix(did, didPrefix)
	copy(suffix[:], text)
	return suffix, found && len(text) == len(suffix)
}

// SetDID sets an account's DID. Calls for different accounts may be concurrent.
func (p *Population) SetDID(id ID, did string) error {
	suffix, valid := parseDID(did)
	if !valid {
		return fmt.Errorf("account %d has the DID %q, expected a did:plc", id, did)
	}
	p.accounts[id].did = suffix
	return nil
}

// EncodeDIDs returns the DIDs that one share has among the first count accounts, in the form that DecodeDIDs takes.
func (p *Population) EncodeDIDs(share Share, count int) []byte {
	var encoded []byte
	for index := share.Index; index < count; index += share.Count {
		encoded = append(encoded, p.accounts[index].did[:]...)
	}
	return encoded
}

// DecodeDIDs sets the DIDs of the first count accounts from the EncodeDIDs of each share, and enables FindDID.
func (p *Population) DecodeDIDs(shares [][]byte, count int) error {
	const suffixLength = len(didSuffix{})
	p.idsByDID = make(map[didSuffix]ID, count)
	for index := range count {
		encoded, offset := shares[index%len(shares)], index/len(shares)*suffixLength
		if len(encoded) < offset+suffixLength {
			return fmt.Errorf("share %d has no DID for account %d: its workload differs", index%len(shares)+1, index)
		}
		p.accounts[index].did = didSuffix(encoded[offset:])
		p.idsByDID[p.accounts[index].did] = ID(index)
	}
	return nil
}

// FindDID returns the account that has did.
func (p *Population) FindDID(did string) (ID, bool) {
	suffix, valid := parseDID(did)
	id, found := p.idsByDID[suffix]
	return id, valid && found
}

// DID returns an account's DID.
func (p *Population) DID(id ID) string { return didPrefix + string(p.accounts[id].did[:]) }

// AppendDID appends an account's DID to buffer.
func (p *Population) AppendDID(buffer []byte, id ID) []byte {
	return append(append(buffer, didPrefix...), p.accounts[id].did[:]...)
}

// HandleLabel returns the first label of an account's handle. runID separates populations on one network.
func HandleLabel(runID string, id ID) string { return runID + "-" + strconv.FormatUint(uint64(id), 10) }
