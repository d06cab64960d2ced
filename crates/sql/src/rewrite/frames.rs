//! Sums, means and variances of floats in a frame that moves.
//!
//! DataFusion subtracts the rows that leave the frame. After one large or infinite value, the rest is then lost for
//! good: `1e30 + 1 - 1e30` is 0. Here each result comes only from the rows that are in its frame.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, Expr, ExprSchemable, LogicalPlan, SimpleAggregateUDF, Volatility,
    WindowFunctionDefinition,
};

type Finish = fn(Moments) -> Option<f64>;

pub fn add_without_subtracting(plan: LogicalPlan) -> Result<LogicalPlan> {
    super::rewrite_plan(plan, |mut expr, schema| {
        let Expr::WindowFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
        let finish: Finish = match call.fun.name() {
            "sum" => |it| Some(it.sum),
            "avg" => |it| Some(it.sum / it.count),
            "var" => |it| it.variance(1.0),
            "var_pop" => |it| it.variance(0.0),
            "stddev" => |it| it.variance(1.0).map(f64::sqrt),
            "stddev_pop" => |it| it.variance(0.0).map(f64::sqrt),
            _ => return Ok(Transformed::no(expr)),
        };
        let (params, float) = (&call.params, DataType::Float64);
        if params.window_frame.is_ever_expanding()
            || params.distinct
            || params.args[0].get_type(schema)? != float
        {
            return Ok(Transformed::no(expr));
        }
        let begin = move |_: AccumulatorArgs| {
            Ok(Box::new(Frame { finish, older: Vec::new(), newer: Vec::new(), of_newer: Moments::default() })
                as _)
        };
        let (name, volatility) = (format!("moving {}", call.fun.name()), Volatility::Immutable);
        let function =
            SimpleAggregateUDF::new(name, vec![float.clone()], float, volatility, Arc::new(begin), vec![]);
        call.fun = WindowFunctionDefinition::AggregateUDF(Arc::new(AggregateUDF::from(function)));
        Ok(Transformed::yes(expr))
    })
}

#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    sum: f64,
    /// Of the distances from the mean.
    squares: f64,
}

impl Moments {
    fn join(self, other: Moments) -> Moments {
        let (count, weight) = (self.count + other.count, self.count * other.count);
        let between = if weight > 0.0 {
            (self.sum / self.count - other.sum / other.count).powi(2) * weight / count
        } else {
            0.0
        };
        Moments { count, sum: self.sum + other.sum, squares: self.squares + other.squares + between }
    }

    fn variance(self, less: f64) -> Option<f64> {
        (self.count > less).then(|| self.squares / (self.count - less))
    }
}

/// A queue of two stacks.
#[derive(Debug)]
struct Frame {
    finish: Finish,
    /// The oldest row is last. Each is joined with all before it here.
    older: Vec<Moments>,
    newer: Vec<Moments>,
    of_newer: Moments,
}

impl Accumulator for Frame {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<Float64Type>() {
            let row = value.map_or_else(Moments::default, |sum| Moments { count: 1.0, sum, squares: 0.0 });
            self.newer.push(row);
            self.of_newer = self.of_newer.join(row);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                for row in self.newer.drain(..).rev() {
                    self.older.push(row.join(self.older.last().copied().unwrap_or_default()));
                }
                self.of_newer = Moments::default();
            }
            self.older.pop();
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let all = self.older.last().copied().unwrap_or_default().join(self.of_newer);
        Ok(ScalarValue::Float64(Some(all).filter(|all| all.count > 0.0).and_then(self.finish)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + (self.older.capacity() + self.newer.capacity()) * size_of::<Moments>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never shared")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never shared")
    }
}
