//! A function that gives its first argument. It marks a cast or parentheses as written in the query.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TryCast, Volatility, lit,
};

use super::mixed::item_of;
use crate::names::hidden;

/// Its name.
pub const WRITTEN: &str = "as written";

pub fn function() -> Arc<ScalarUDF> {
    Arc::new(Written(Signature::any(2, Volatility::Immutable)).into())
}

/// Leaves it only around casts to floats and decimals, which must be told from those that DataFusion adds.
pub fn unwrap(plan: LogicalPlan) -> Result<LogicalPlan> {
    let has_fraction = |of: &DataType| item_of(of).is_floating() || item_of(of).is_decimal();
    super::rewrite_plan(plan, |expr, _| match expr {
        Expr::ScalarFunction(mut call) if call.name() == WRITTEN => match &call.args[0] {
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
                if has_fraction(field.data_type()) =>
            {
                Ok(Transformed::no(Expr::ScalarFunction(call)))
            }
            _ => Ok(Transformed::yes(call.args.swap_remove(0))),
        },
        expr => Ok(Transformed::no(expr)),
    })
}

/// For a cast that needs no check.
pub fn as_written(cast: Expr) -> Expr {
    function().call(vec![cast, lit("")])
}

pub fn is_written(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == WRITTEN)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Written(Signature);

impl ScalarUDFImpl for Written {
    fn name(&self) -> &str {
        WRITTEN
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let tag = match &args[0] {
            Expr::Cast(cast) => format!("as {}", cast.field.data_type()),
            Expr::TryCast(cast) => format!("perhaps as {}", cast.field.data_type()),
            _ => args[1].to_string(),
        };
        Ok(format!("({}){}", args[0].schema_name(), hidden(tag)))
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
