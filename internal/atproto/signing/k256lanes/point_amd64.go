package k256lanes

// affinePoint holds one point (x, y) per lane.
type affinePoint struct{ x, y element }

// accumulator holds one point per lane in Jacobian coordinates, (x/z^2, y/z^3), and the temporaries of the group law.
//
// The formulas hold on every curve y^2 = x^3 + b. They do not handle the point at infinity or the addition of points
// with equal x. Those cases make z zero, and each operation multiplies z by something, so it stays zero:
// a lane whose final z is not zero has met no exceptional case.
type accumulator struct {
	x, y, z element
	// zRatio is the factor by which the last add multiplied z.
	zRatio      element
	temporaries [6]element
}

var one = newConstant(uint256{1})

func (p *accumulator) setAffine(x, y *element) { p.x, p.y, p.z = *x, *y, one }

// double sets p = 2p. With m = 3x^2 and t = xy^2: x' = m^2 - 8t, y' = m(4t - x') - 8y^4, z' = 2yz.
func (p *accumulator) double() {
	m, yy, t, twoY := &p.temporaries[0], &p.temporaries[1], &p.temporaries[2], &p.temporaries[3]
	square(m, &p.x)
	square(yy, &p.y)
	combine(twoY, 1, &p.y, 1, &p.y)
	combine(m, 2, m, 1, m)
	multiply(t, &p.x, yy)
	square(yy, yy)
	squareAdd(&p.x, m, -8, t)
	combine(t, 4, t, -1, &p.x)
	multiply(&p.z, &p.z, twoY)
	multiplyAdd(&p.y, m, t, -8, yy)
}

// add sets p = p + q. With h = q.x z^2 - x, r = q.y z^3 - y and v = xh^2:
// x' = r^2 - h^3 - 2v, y' = r(v - x') - yh^3, z' = zh.
func (p *accumulator) add(q *affinePoint) {
	h, r, hh, hhh, v := &p.zRatio, &p.temporaries[0], &p.temporaries[1], &p.temporaries[2], &p.temporaries[3]
	zz, sum := &p.temporaries[4], &p.temporaries[5]
	square(zz, &p.z)
	multiply(r, &q.y, &p.z)
	multiplyAdd(h, &q.x, zz, -1, &p.x)
	multiplyAdd(r, r, zz, -1, &p.y)
	square(hh, h)
	multiply(&p.z, &p.z, h)
	multiply(hhh, h, hh)
	multiply(v, &p.x, hh)
	combine(sum, 1, hhh, 2, v)
	multiply(&p.y, &p.y, hhh)
	squareAdd(&p.x, r, -1, sum)
	combine(v, 1, v, -1, &p.x)
	multiplyAdd(&p.y, r, v, -1, &p.y)
}

// rescale multiplies x by factor^2 and y by factor^3.
func (p *accumulator) rescale(x, y, factor *element) {
	squared := &p.temporaries[0]
	square(squared, factor)
	multiply(y, y, factor)
	multiply(x, x, squared)
	multiply(y, y, squared)
}

// oddMultiples holds the points (2i + 1) * base in Jacobian coordinates with one common z.
//
// Scaling by z maps the curve to an isomorphic one on which (x[i], y[i]) are affine. A sum of entries can be computed
// there with the cheaper affine addition, and is mapped back by multiplying its z by the common z.
type oddMultiples struct {
	x, y []element
	z    *element
}

// computeOddMultiples fills table from base, which must be on the curve. It overwrites p, base and ratios, which has
// the length of the table.
func (p *accumulator) computeOddMultiples(table oddMultiples, base *affinePoint, ratios []element) {
	// Move to the isomorphic curve on which the step, 2*base, is affine.
	p.setAffine(&base.x, &base.y)
	p.double()
	table.x[0], table.y[0], *table.z = base.x, base.y, p.z
	p.rescale(&table.x[0], &table.y[0], table.z)
	step := base
	step.x, step.y = p.x, p.y

	last := len(table.x) - 1
	p.setAffine(&table.x[0], &table.y[0])
	for index := 1; index <= last; index++ {
		p.add(step)
		table.x[index], table.y[index], ratios[index] = p.x, p.y, p.zRatio
	}
	multiply(table.z, table.z, &p.z)

	// Give every entry the z of the last one: ratios[index] becomes the product of the ratios from index on.
	for index := last; index > 0; index-- {
		if index > 1 {
			multiply(&ratios[index-1], &ratios[index-1], &ratios[index])
		}
		p.rescale(&table.x[index-1], &table.y[index-1], &ratios[index])
	}
}
