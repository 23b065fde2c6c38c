package fault

import "testing"

func TestOmissionProbeAcceptsOnlyAMarkedOmission(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	for _, test := range []struct {
		body, mark         string
		isOmitted, isWrong bool
	}{
		{`{"followers":[{"did":"` + did + `"}]}`, "", false, false},
		{`{"followers":[],"cursor":"next"}`, "", false, false},
		{`{"followers":[]}`, "records", true, false},
		{`{"followers":[]}`, "totals", true, true},
		{`{"followers":[]}`, "", true, true},
	} {
		if isOmitted, err := checkOmission(did, test.mark, []byte(test.body)); isOmitted != test.isOmitted || (err != nil) != test.isWrong {
			t.Errorf("%+v: isOmitted = %t, error = %v", test, isOmitted, err)
		}
	}
}
