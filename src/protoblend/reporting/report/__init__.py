"""The outcome report: summaries of closed rounds, labelling visits and metrics by cohort."""
