package k256lanes

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// This file verifies both assembly files for all inputs, by symbolic execution of one lane. It needs no AVX-512. Of an
// AVX2 routine it executes one pass, which starts with no vector register or scratch memory initialized.
//
// A register holds an integer polynomial in the input limbs, and an interval that contains its value. The hardware
// register equals that value modulo 2^64, so only shifts, masks, multiplied operands and stores require the interval to be
// within [0, 2^64). Each quotient floor(x / 2^n) is a new variable q, and x modulo 2^n is x - q*2^n. A carry that is
// dropped or truncated therefore leaves a term in q, and the result differs from the expected polynomial modulo p.

// symbolicValue is immutable.
type symbolicValue struct {
	terms            map[string]*big.Int // Nonzero coefficients by monomial; "" is the constant term.
	minimum, maximum *big.Int
}

func newSymbolicConstant(value int64) symbolicValue {
	constant := big.NewInt(value)
	return symbolicValue{map[string]*big.Int{"": constant}, constant, constant}
}

func newSymbolicElement(name string) (e [limbCount]symbolicValue) {
	for limb, maximum := range [limbCount]int64{limbMask, limbMask, limbMask, limbMask, 1<<49 - 1} {
		e[limb] = symbolicValue{map[string]*big.Int{fmt.Sprint(name, limb): big.NewInt(1)}, new(big.Int), big.NewInt(maximum)}
	}
	return e
}

func addTerm(terms map[string]*big.Int, monomial string, coefficient *big.Int) {
	if existing := terms[monomial]; existing != nil {
		coefficient = new(big.Int).Add(existing, coefficient)
	}
	if terms[monomial] = coefficient; coefficient.Sign() == 0 {
		delete(terms, monomial)
	}
}

func (a symbolicValue) add(b symbolicValue) symbolicValue {
	terms := maps.Clone(a.terms)
	for monomial, coefficient := range b.terms {
		addTerm(terms, monomial, coefficient)
	}
	return symbolicValue{terms, new(big.Int).Add(a.minimum, b.minimum), new(big.Int).Add(a.maximum, b.maximum)}
}

func (a symbolicValue) multiply(b symbolicValue) symbolicValue {
	product := symbolicValue{terms: map[string]*big.Int{}}
	for first, firstCoefficient := range a.terms {
		for second, secondCoefficient := range b.terms {
			addTerm(product.terms, min(first, second)+max(first, second), new(big.Int).Mul(firstCoefficient, secondCoefficient))
		}
	}
	for _, pair := range [][2]*big.Int{{a.minimum, b.minimum}, {a.minimum, b.maximum}, {a.maximum, b.minimum}, {a.maximum, b.maximum}} {
		corner := new(big.Int).Mul(pair[0], pair[1])
		if product.minimum == nil || corner.Cmp(product.minimum) < 0 {
			product.minimum = corner
		}
		if product.maximum == nil || corner.Cmp(product.maximum) > 0 {
			product.maximum = corner
		}
	}
	return product
}

func (a symbolicValue) scale(factor int64) symbolicValue {
	return a.multiply(newSymbolicConstant(factor))
}

func sumLimbs(e [limbCount]symbolicValue) symbolicValue {
	sum := newSymbolicConstant(0)
	for limb := limbCount - 1; limb >= 0; limb-- {
		sum = sum.scale(1 << limbBits).add(e[limb])
	}
	return sum
}

// assemblyListing is an assembly file after macro expansion.
type assemblyListing struct {
	functions map[string][][]string // Each instruction is its mnemonic followed by its operands.
	constants map[string]int64      // By operand, such as "constants<>+8(SB)".
}

// controlInstruction matches the stack frame, the alignment of the scratch memory at SI, and the loop over R8.
var controlInstruction = regexp.MustCompile(`^(FUNCDATA|PCDATA|RET|NOP|VZEROUPPER|JLS|JMP|JNE|CALL runtime.morestack|PUSHQ BP|POPQ BP|` +
	`MOVQ \(TLS\), R14|LEAQ -\d+\(SP\), R12|CMPQ R12, 16\(R14\)|MOVQ SP, BP|(ADDQ|SUBQ) \$512, SP|` +
	`LEAQ 31\(SP\), SI|ANDQ \$-32, SI|XORQ R8, R8|ADDQ \$32, R8|CMPQ R8, \$64)`)

func readAssemblyListing(t *testing.T, path string) assemblyListing {
	root, rootErr := exec.Command("go", "env", "GOROOT").Output()
	output, listErr := exec.Command("go", "tool", "asm", "-S", "-p", "k256lanes", "-o", filepath.Join(t.TempDir(), "field.o"),
		"-I", filepath.Join(strings.TrimSpace(string(root)), "pkg", "include"), path).Output()
	source, readErr := os.ReadFile(path)
	if rootErr != nil || listErr != nil || readErr != nil {
		t.Fatalf("go env: %v; go tool asm: %v; read source: %v", rootErr, listErr, readErr)
	}
	listing, function := assemblyListing{map[string][][]string{}, map[string]int64{}}, ""
	for _, match := range regexp.MustCompile(`\.s:\d+\)\t(\S+)\t?(.*)`).FindAllStringSubmatch(string(output), -1) {
		if match[1] == "TEXT" {
			function, _, _ = strings.Cut(strings.TrimPrefix(match[2], "k256lanes."), "(")
		} else if !controlInstruction.MatchString(match[1] + " " + match[2]) {
			listing.functions[function] = append(listing.functions[function], append(match[1:2:2], strings.Split(match[2], ", ")...))
		}
	}
	// Each CONSTANT has the same value in its four lanes.
	source = regexp.MustCompile(`(?m)^CONSTANT\((\d+), (\w+)\)`).ReplaceAll(source, []byte(`DATA vectors<>+$1(SB)/8, $$$2`))
	for _, match := range regexp.MustCompile(`DATA (\S+)/8, \$(0x\w+)`).FindAllStringSubmatch(string(source), -1) {
		value, err := strconv.ParseInt(match[2], 0, 64)
		if err != nil {
			t.Fatal(err)
		}
		listing.constants[strings.Replace(match[1], "+0(", "(", 1)] = value
	}
	return listing
}

// symbolicMachine executes one call.
type symbolicMachine struct {
	t         *testing.T
	listing   assemblyListing
	elements  map[string][limbCount]symbolicValue // Operands by parameter name.
	integers  map[string]int64                    // Factors by parameter name. "laneMask" is this lane's bit.
	pointers  map[string]string                   // Parameter names by general-purpose register.
	registers map[string]symbolicValue
	quotients map[string]string // Variable names by dividend and shift.
	result    [limbCount]symbolicValue
	hasStored bool
	hasPasses bool
}

var (
	memoryOperand = regexp.MustCompile(`^(\d*)\((AX|BX|CX|DI)\)(\(R8\*1\))?$`)
	// The IFMA routines leave the SSE registers alone. The AVX2 routines also have 15 vectors of scratch memory.
	permittedVectors = regexp.MustCompile(`^(Z(1[6-9]|2\d|3[01])|Y\d+|(|32|64|96|128|160|192|224|256|288|320|352|384|416|448)\(SI\))$`)
)

func getParameterName(operand string) string { return operand[:strings.Index(operand, "+")] }

func (m *symbolicMachine) resolveAddress(operand string) (parameter string, limb int) {
	match := memoryOperand.FindStringSubmatch(operand)
	offset, _ := strconv.Atoi("0" + match[1])
	if offset%64 != 0 || (match[3] != "") != m.hasPasses {
		m.t.Fatalf("operand %s is not at a limb boundary, or not in the lanes of the pass", operand)
	}
	return m.pointers[match[2]], offset / 64
}

func (m *symbolicMachine) readOperand(operand string) symbolicValue {
	if constant, found := m.listing.constants[operand]; found {
		return newSymbolicConstant(constant)
	}
	if strings.HasSuffix(operand, "(FP)") {
		return newSymbolicConstant(m.integers[getParameterName(operand)])
	}
	value := m.registers[operand]
	if memoryOperand.MatchString(operand) && !m.hasStored {
		parameter, limb := m.resolveAddress(operand)
		if value = m.elements[parameter][limb]; parameter == "factors" && limb == 0 {
			value = newSymbolicConstant(m.integers[parameter])
		}
	}
	if value.terms == nil {
		m.t.Fatalf("operand %s is uninitialized, or is loaded after a store that may alias it", operand)
	}
	return value
}

func (m *symbolicMachine) writeOperand(operand string, value symbolicValue) {
	if permittedVectors.MatchString(operand) {
		m.registers[operand] = value
		return
	}
	if !memoryOperand.MatchString(operand) {
		m.t.Fatalf("destination %s is not a permitted register or memory", operand)
	}
	parameter, limb := m.resolveAddress(operand)
	if parameter != "result" && parameter != "e" {
		m.t.Fatalf("store to the input parameter %q", parameter)
	}
	m.result[limb], m.hasStored = value, true
}

// splitBits returns the quotient and remainder of value / 2^shift. value must be unsigned and fit in bitCount bits.
func (m *symbolicMachine) splitBits(value symbolicValue, shift uint, bitCount int) (quotient, remainder symbolicValue) {
	if value.minimum.Sign() < 0 || value.maximum.BitLen() > bitCount {
		m.t.Fatalf("interval [%#x, %#x] is not within %d unsigned bits", value.minimum, value.maximum, bitCount)
	}
	if value.maximum.BitLen() <= int(shift) {
		return newSymbolicConstant(0), value
	}
	key := fmt.Sprint(value.terms, shift)
	if m.quotients[key] == "" {
		m.quotients[key] = fmt.Sprint("q", len(m.quotients))
	}
	quotient = symbolicValue{map[string]*big.Int{m.quotients[key]: big.NewInt(1)}, new(big.Int), new(big.Int).Rsh(value.maximum, shift)}
	return quotient, symbolicValue{value.add(quotient.scale(-1 << shift)).terms, new(big.Int), big.NewInt(1<<shift - 1)}
}

// multiplyLow52 returns the halves of an IFMA product, which ignores the upper 12 bits of each operand.
func (m *symbolicMachine) multiplyLow52(operands []string) (high, low symbolicValue) {
	_, first := m.splitBits(m.readOperand(operands[0]), 52, 64)
	_, second := m.splitBits(m.readOperand(operands[1]), 52, 64)
	return m.splitBits(first.multiply(second), 52, 104)
}

// readWithin returns an operand that must be in [minimum, maximum], because the instruction reads only 32 bits of it.
func (m *symbolicMachine) readWithin(operand string, minimum, maximum int64) symbolicValue {
	value := m.readOperand(operand)
	if value.minimum.Cmp(big.NewInt(minimum)) < 0 || value.maximum.Cmp(big.NewInt(maximum)) > 0 {
		m.t.Fatalf("operand %s is in [%#x, %#x], expected [%#x, %#x]", operand, value.minimum, value.maximum, minimum, maximum)
	}
	return value
}

// evaluateInstruction returns the new value of the last operand.
func (m *symbolicMachine) evaluateInstruction(mnemonic string, operands []string) symbolicValue {
	shift, _ := strconv.ParseUint(strings.TrimPrefix(operands[0], "$"), 10, 6)
	switch strings.TrimSuffix(mnemonic, ".BCST") {
	case "VMOVDQU64", "VMOVDQU", "VMOVDQA", "VPBROADCASTQ":
		return m.readOperand(operands[0])
	case "VPADDQ":
		return m.readOperand(operands[1]).add(m.readOperand(operands[0]))
	case "VPSUBQ":
		if operands[2] == "K1" && m.integers["laneMask"] == 0 {
			return m.readOperand(operands[3])
		}
		return m.readOperand(operands[1]).add(m.readOperand(operands[0]).scale(-1))
	case "VPMULLQ":
		return m.readOperand(operands[1]).multiply(m.readOperand(operands[0]))
	case "VPMULUDQ":
		return m.readWithin(operands[1], 0, math.MaxUint32).multiply(m.readWithin(operands[0], 0, math.MaxUint32))
	case "VPMULDQ":
		return m.readWithin(operands[1], math.MinInt32, math.MaxInt32).multiply(m.readWithin(operands[0], math.MinInt32, math.MaxInt32))
	case "VPSLLQ":
		return m.readOperand(operands[1]).scale(1 << shift)
	case "VPSRLQ":
		quotient, _ := m.splitBits(m.readOperand(operands[1]), uint(shift), 64)
		return quotient
	case "VPMADD52LUQ":
		_, low := m.multiplyLow52(operands)
		return m.readOperand(operands[2]).add(low)
	case "VPMADD52HUQ":
		high, _ := m.multiplyLow52(operands)
		return m.readOperand(operands[2]).add(high)
	case "VPANDQ", "VPAND":
		if mask := m.readOperand(operands[0]); mask.minimum.Cmp(mask.maximum) == 0 && mask.maximum.Int64() == 1<<mask.maximum.BitLen()-1 {
			_, remainder := m.splitBits(m.readOperand(operands[1]), uint(mask.maximum.BitLen()), 64)
			return remainder
		}
	case "VPXORQ", "VPXOR":
		if operands[0] == operands[1] {
			return newSymbolicConstant(0)
		}
	}
	m.t.Fatalf("instruction %s %v is not modeled", mnemonic, operands)
	return symbolicValue{}
}

// verifyFunction checks that function returns an element within the invariant that is congruent to expected.
func (m *symbolicMachine) verifyFunction(function string, integers map[string]int64, expected symbolicValue) {
	m.integers, m.result, m.hasStored = integers, [limbCount]symbolicValue{}, false
	m.pointers, m.registers, m.quotients = map[string]string{}, map[string]symbolicValue{}, map[string]string{}
	for _, instruction := range m.listing.functions[function] {
		switch mnemonic, operands := instruction[0], instruction[1:]; mnemonic {
		case "MOVQ":
			m.pointers[operands[1]] = getParameterName(operands[0])
		case "MOVBLZX", "KMOVW": // These load laneMask into K1.
		default:
			m.writeOperand(operands[len(operands)-1], m.evaluateInstruction(mnemonic, operands))
		}
	}
	for limb, bound := range [limbCount]int64{limbMask, limbMask, limbMask, limbMask, 1<<48 + 1<<8} {
		if value := m.result[limb]; value.terms == nil || value.minimum.Sign() < 0 || value.maximum.Cmp(big.NewInt(bound)) > 0 {
			m.t.Fatalf("%s %v: limb %d is in [%#x, %#x], expected [0, %#x]", function, integers, limb, value.minimum, value.maximum, bound)
		}
	}
	for monomial, coefficient := range sumLimbs(m.result).add(expected.scale(-1)).terms {
		if new(big.Int).Mod(coefficient, prime).Sign() != 0 {
			m.t.Fatalf("%s %v: the result minus the expected value has the term %#x * %q", function, integers, coefficient, monomial)
		}
	}
}

// The bounds of a result are within those of an operand, so the check extends to every sequence of calls.
func TestFieldAssemblyIsCorrectForAllInputs(t *testing.T) {
	t.Run("IFMA", func(t *testing.T) { verifyAssembly(t, "IFMA") })
	t.Run("AVX2", func(t *testing.T) { verifyAssembly(t, "AVX2") })
}

func verifyAssembly(t *testing.T, variant string) {
	listing := readAssemblyListing(t, "field_"+strings.ToLower(variant)+"_amd64.s")
	machine := symbolicMachine{t: t, listing: listing, elements: map[string][limbCount]symbolicValue{}, hasPasses: variant == "AVX2"}
	declareParameter := func(name string) symbolicValue {
		machine.elements[name] = newSymbolicElement(name)
		return sumLimbs(machine.elements[name])
	}
	a, b, c, e := declareParameter("a"), declareParameter("b"), declareParameter("c"), declareParameter("e")
	machine.verifyFunction("multiply"+variant, nil, a.multiply(b))
	machine.verifyFunction("square"+variant, nil, a.multiply(a))
	if variant == "IFMA" {
		machine.verifyFunction("negateLanesIFMA", map[string]int64{"laneMask": 0}, e)
		machine.verifyFunction("negateLanesIFMA", map[string]int64{"laneMask": 1}, e.scale(-1))
	}
	for k := int64(-15); k <= 15; k++ {
		if variant == "AVX2" {
			machine.verifyFunction("scaleLanesAVX2", map[string]int64{"factors": k}, e.scale(k))
		}
		machine.verifyFunction("multiplyAdd"+variant, map[string]int64{"k": k}, a.multiply(b).add(c.scale(k)))
		machine.verifyFunction("squareAdd"+variant, map[string]int64{"k": k}, a.multiply(a).add(c.scale(k)))
		for j := max(k, -k) - 15; j <= 15-max(k, -k); j++ {
			machine.verifyFunction("combine"+variant, map[string]int64{"j": j, "k": k}, a.scale(j).add(b.scale(k)))
		}
	}
}
