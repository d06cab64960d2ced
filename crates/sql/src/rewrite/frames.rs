//! Sums, means, variances and correlations of floats in a frame that moves.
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
            "sum" => |it| Some(it.sums[0]),
            "avg" => |it| Some(it.sums[0] / it.count),
            "var" => |it| it.variance(1.0),
            "var_pop" => |it| it.variance(0.0),
            "stddev" => |it| it.variance(1.0).map(f64::sqrt),
            "stddev_pop" => |it| it.variance(0.0).map(f64::sqrt),
            "covar_samp" => |it| it.share_of(it.products, 1.0),
            "covar_pop" => |it| it.share_of(it.products, 0.0),
            "corr" => Moments::correlation,
            "regr_r2" => |it| it.correlation().map(|r| r * r),
            "regr_slope" => Moments::slope,
            "regr_intercept" => |it| it.slope().map(|slope| it.means[0] - slope * it.means[1]),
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
        let takes = vec![float.clone(); params.args.len()];
        let function = SimpleAggregateUDF::new(name, takes, float, volatility, Arc::new(begin), vec![]);
        call.fun = WindowFunctionDefinition::AggregateUDF(Arc::new(AggregateUDF::from(function)));
        Ok(Transformed::yes(expr))
    })
}

/// Of a call's first and last argument, which may be the same.
#[derive(Clone, Copy, Debug, Default)]
struct Moments {
    count: f64,
    sums: [f64; 2],
    /// Unlike a sum divided by the count, it is exact if all values are equal.
    means: [f64; 2],
    /// Of the distances from the means.
    squares: [f64; 2],
    products: f64,
}

impl Moments {
    fn of(values: [f64; 2]) -> Moments {
        Moments { count: 1.0, sums: values, means: values, ..Moments::default() }
    }

    fn join(self, other: Moments) -> Moments {
        if self.count == 0.0 || other.count == 0.0 {
            return if self.count == 0.0 { other } else { self };
        }
        let count = self.count + other.count;
        let (gaps, weight) =
            ([0, 1].map(|at| other.means[at] - self.means[at]), self.count * other.count / count);
        Moments {
            count,
            sums: [0, 1].map(|at| self.sums[at] + other.sums[at]),
            means: [0, 1].map(|at| self.means[at] + gaps[at] * other.count / count),
            squares: [0, 1].map(|at| self.squares[at] + other.squares[at] + gaps[at].powi(2) * weight),
            products: self.products + other.products + gaps[0] * gaps[1] * weight,
        }
    }

    fn share_of(self, total: f64, less: f64) -> Option<f64> {
        (self.count > less).then(|| total / (self.count - less))
    }

    fn variance(self, less: f64) -> Option<f64> {
        self.share_of(self.squares[0], less)
    }

    fn correlation(self) -> Option<f64> {
        (!self.squares.contains(&0.0))
            .then(|| self.products / self.squares[0].sqrt() / self.squares[1].sqrt())
    }

    fn slope(self) -> Option<f64> {
        (self.squares[1] != 0.0).then(|| self.products / self.squares[1])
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
        let [firsts, lasts] = [0, values.len() - 1].map(|at| values[at].as_primitive::<Float64Type>());
        for (first, last) in firsts.iter().zip(lasts) {
            let row = first.zip(last).map_or_else(Moments::default, |pair| Moments::of(pair.into()));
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
