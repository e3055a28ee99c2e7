//! Runs the assembly text of `limb_products.rs` on intervals.

use std::collections::HashMap;

use super::FloatBounds;
use crate::vector::Floats;
use crate::vector::limb_products::CONSTANTS;

/// Parsed assembly text. Each instruction is a mnemonic and its operands.
pub struct Program(Vec<Vec<&'static str>>);

impl Program {
    pub fn parse(text: &'static str) -> Self {
        let parse_line = |line: &'static str| {
            let (mnemonic, operands) = line.split_once(' ').expect("a line has no operand");
            [mnemonic].into_iter().chain(operands.split(", ")).collect()
        };
        Self(text.lines().map(parse_line).collect())
    }

    /// Returns the limbs of the result. `factors` are the arrays at `left` and at `right`.
    ///
    /// # Panics
    /// If an instruction can lose a bit, reads outside the arrays or an undefined register, or writes
    /// to memory other than the six vectors at `spill`.
    pub fn run(&self, factors: &[&[FloatBounds; 6]]) -> [FloatBounds; 6] {
        let mut state = State {
            factors,
            values: HashMap::new(),
        };
        let instructions = Vec::from_iter(self.0.iter().map(Vec::as_slice));
        let mut remaining = &instructions[..];
        while !remaining.is_empty() {
            remaining = &remaining[state.run_operation(remaining)..];
        }
        ["{h5}", "{h0}", "{h1}", "{h2}", "{h3}", "{h4}"].map(|register| state.read(register))
    }
}

struct State<'a> {
    factors: &'a [&'a [FloatBounds; 6]],
    /// The registers and spill slots that have been written.
    values: HashMap<&'static str, FloatBounds>,
}

/// Returns the base and the index of a memory operand.
fn parse_address(operand: &str) -> Option<(&str, usize)> {
    let (base, index) = operand.strip_prefix("[{")?.split_once("} + 32 * ")?;
    Some((base, index.strip_suffix(']')?.parse().ok()?))
}

impl State<'_> {
    fn read(&self, operand: &str) -> FloatBounds {
        match parse_address(operand) {
            Some(("left", index)) => self.factors[0][index],
            Some(("right", index)) => self.factors[1][index],
            Some(("constants", index)) => FloatBounds::splat(CONSTANTS[index]),
            _ => self.values[operand],
        }
    }

    fn write(&mut self, operand: &'static str, value: FloatBounds) {
        let is_writable = matches!(parse_address(operand), None | Some(("spill", 0..6)));
        assert!(is_writable, "{operand} is not writable");
        self.values.insert(operand, value);
    }

    /// Runs the first operation, and returns its number of instructions. An operation of several
    /// instructions has narrower bounds than they have one by one, because their values are correlated.
    fn run_operation(&mut self, instructions: &[&[&'static str]]) -> usize {
        match *instructions {
            [
                &["vmovapd", copy, source],
                &["vfmadd231pd", sum, left, right],
                &["vsubpd", error, minuend, addend],
                &["vfmsub231pd", ref last_operands @ ..],
                ..,
            ] if minuend == sum
                && [[copy, source], [source, copy]].contains(&[sum, addend])
                && *last_operands == [error, left, right]
                && sum != addend
                && sum != error
                && [copy, sum, error]
                    .iter()
                    .all(|written| ![left, right].contains(written)) =>
            {
                let initial = self.read(source);
                let results = initial.add_product_with_error(self.read(left), self.read(right));
                self.write(copy, initial);
                self.write(sum, results.0);
                self.write(error, results.1);
                4
            }
            [
                &["vroundpd", carry, limb, "8"],
                &["vsubpd", ref operands @ ..],
                ..,
            ] if *operands == [limb, limb, carry] && limb != carry => {
                let (integer, remainder) = self.read(limb).split_integer();
                self.write(carry, integer);
                self.write(limb, remainder);
                2
            }
            _ => {
                self.write(instructions[0][1], self.compute_result(instructions[0]));
                1
            }
        }
    }

    fn compute_result(&self, instruction: &[&str]) -> FloatBounds {
        let read = |index: usize| self.read(instruction[index]);
        let zero = FloatBounds::splat(0.0);
        match instruction[0] {
            "vmovapd" => read(2),
            "vaddpd" if instruction[2] == instruction[3] => {
                read(2).mul_add(FloatBounds::splat(2.0), zero)
            }
            "vaddpd" => read(2).add(read(3)),
            "vsubpd" => read(2).sub(read(3)),
            "vmulpd" => read(2).mul_add(read(3), zero),
            "vfmadd231pd" => read(2).mul_add(read(3), read(1)),
            "vfmadd213pd" => read(2).mul_add(read(1), read(3)),
            "vfmsub213pd" => read(2).mul_add(read(1), zero.sub(read(3))),
            "vfnmadd213pd" => zero.sub(read(2)).mul_add(read(1), read(3)),
            _ => panic!("{instruction:?} has no interval semantics"),
        }
    }
}
